package datagram

import (
	"encoding/binary"
	"time"
)

// The layout of a packet. ../README.md describes each field.
const (
	// MaxPacket is the most that one UDP datagram carries, in bytes, unless its path has been found to take large packets.
	MaxPacket = 1350
	// MaxMessage is the largest message, in bytes.
	MaxMessage = 1<<16 - 1

	rtpSize     = 12     // RTP's header, which is authenticated but not encrypted
	headerSize  = 23     // ours
	trailerSize = 16 + 4 // the AES-GCM tag, and the high bits of the sequence number
	overhead    = rtpSize + headerSize + trailerSize
	maxShard    = MaxPacket - overhead

	rtpVersion     = 0x80 // version 2, with no padding, extension or contributing sources
	rtpPayloadType = 96   // the first that is free for private use

)

// The bits of a packet's flags.
const (
	flagEcho = 1 << iota
	flagUnlinked
	flagAck
	flagAsk
	flagRerouted
	flagLarge
	flagSmall
)

// A timestamp is a time in microseconds on its sender's steady clock. It wraps every 71 minutes.
type timestamp uint32

func (t timestamp) add(d time.Duration) timestamp { return t + timestamp(d/time.Microsecond) }

func (t timestamp) sub(earlier timestamp) time.Duration {
	return time.Duration(int32(t-earlier)) * time.Microsecond
}

// A packet is the content of one datagram.
type packet struct {
	sequence uint64 // 48 bits
	sent     timestamp
	// echo, if hasEcho, is the timestamp of the newest packet from the other end, plus the time since it arrived.
	echo    timestamp
	hasEcho bool
	// unlinked says that the sender has given up the TCP connection that the session's keys came from.
	unlinked bool
	counts   counts
	// ack is valid if hasAck. ask asks the other end to send its own at once.
	ack         acknowledgement
	hasAck, ask bool

	// offset is how many packets ago the message began, so sequence minus offset identifies the message.
	offset uint16
	length int // of the whole message, or 0 in a probe
	gauge  gauge
	index  int
	shard  []byte
}

// appendPlain appends the packet as RTP, ready to be encrypted.
func (p *packet) appendPlain(b []byte, ssrc uint32) []byte {
	b = binary.BigEndian.AppendUint16(append(b, rtpVersion, rtpPayloadType), uint16(p.sequence))
	b = binary.BigEndian.AppendUint32(b, uint32(p.sent))
	b = binary.BigEndian.AppendUint32(b, ssrc)
	var flags byte
	for bit, set := range [...]bool{p.hasEcho, p.unlinked, p.hasAck, p.ask, p.ack.rerouted, p.gauge == large, p.gauge == small} {
		if set {
			flags |= 1 << bit
		}
	}
	b = binary.BigEndian.AppendUint32(append(b, flags), uint32(p.echo))
	for _, field := range [...]uint16{p.counts.received, p.counts.lost, p.counts.random, p.ack.highest} {
		b = binary.BigEndian.AppendUint16(b, field)
	}
	b = append(binary.BigEndian.AppendUint32(b, p.ack.missing), byte(p.ack.queued/time.Millisecond))
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, p.offset), uint16(p.length))
	return append(append(b, byte(p.index)), p.shard...)
}

// parsePlain reads a decrypted packet. The result's shard points into data.
func parsePlain(data []byte, rollovers uint32) (p packet, ok bool) {
	if len(data) < rtpSize+headerSize {
		return p, false
	}
	header := data[rtpSize:]
	p = packet{
		sequence: uint64(rollovers)<<16 | uint64(binary.BigEndian.Uint16(data[2:])),
		sent:     timestamp(binary.BigEndian.Uint32(data[4:])),
		hasEcho:  header[0]&flagEcho != 0,
		unlinked: header[0]&flagUnlinked != 0,
		echo:     timestamp(binary.BigEndian.Uint32(header[1:])),
		counts: counts{
			received: binary.BigEndian.Uint16(header[5:]),
			lost:     binary.BigEndian.Uint16(header[7:]),
			random:   binary.BigEndian.Uint16(header[9:]),
		},
		hasAck: header[0]&flagAck != 0,
		ask:    header[0]&flagAsk != 0,
		ack: acknowledgement{
			highest:  binary.BigEndian.Uint16(header[11:]),
			missing:  binary.BigEndian.Uint32(header[13:]),
			queued:   time.Duration(header[17]) * time.Millisecond,
			rerouted: header[0]&flagRerouted != 0,
		},
		offset: binary.BigEndian.Uint16(header[18:]),
		length: int(binary.BigEndian.Uint16(header[20:])),
		gauge:  gauge(header[0] / flagLarge),
		index:  int(header[22]),
		shard:  header[headerSize:],
	}
	if p.gauge > small { // both flags, or an unknown one
		return p, false
	}
	shards, size := layout(p.length, p.gauge)
	padded := p.length == 0 && len(p.shard) == p.gauge.shardLimit()
	return p, (len(p.shard) == size || padded) && p.index < shards+maxParity(shards)
}

// peekSSRC returns the session that a datagram claims to belong to, unless it cannot be a packet of ours.
func peekSSRC(datagram []byte) (ssrc uint32, ok bool) {
	if len(datagram) < overhead || len(datagram) > largePacket || datagram[0] != rtpVersion || datagram[1] != rtpPayloadType {
		return 0, false
	}
	return binary.BigEndian.Uint32(datagram[8:]), true
}
