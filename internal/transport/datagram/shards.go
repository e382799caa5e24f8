package datagram

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// targetLoss is the share of messages that parity may fail to save.
	targetLoss = 1.0 / 5000
	// maxShards is the number of data shards in the largest message.
	maxShards = MaxMessage/(smallPacket-overhead) + 1
	// assemblySlots is how many of a session's latest messages may be incomplete at once.
	assemblySlots = 64
)

// layout returns how a message is cut: into as few equal shards as fit in packets, the last padded with zeros.
func layout(length int, g gauge) (shards, size int) {
	shards = max(1, (length+g.shardLimit()-1)/g.shardLimit())
	return shards, (length + shards - 1) / shards
}

func maxParity(shards int) int { return 2 + shards/4 }

// parityFor returns how many parity shards a message needs if each packet is lost with the given probability.
func parityFor(shards int, loss float64) int {
	for parity := range maxParity(shards) {
		// The message arrives if at most `parity` of its packets are lost: a sum of binomial terms.
		packets := shards + parity
		term, arrives := math.Pow(1-loss, float64(packets)), 0.0
		for lost := range parity + 1 {
			arrives += term
			term *= float64(packets-lost) / float64(lost+1) * loss / (1 - loss)
		}
		if 1-arrives <= targetLoss {
			return parity
		}
	}
	return maxParity(shards)
}

// codes holds the Reed-Solomon code for each number of data shards. Each has the most parity that is
// allowed, of which a sender sends only what it needs, so that the receiver need not know how many were sent.
var codes = func() (codes [maxShards + 1]func() reedsolomon.Encoder) {
	for shards := range codes {
		codes[shards] = sync.OnceValue(func() reedsolomon.Encoder {
			// The inversion cache would grow with every new pattern of loss.
			code, err := reedsolomon.New(shards, maxParity(shards),
				reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
			if err != nil {
				panic(fmt.Sprintf("datagram: no code for %d shards: %v", shards, err))
			}
			return code
		})
	}
	return codes
}()

// split returns a message's data shards, followed by so many parity shards.
func split(message []byte, g gauge, parity int) [][]byte {
	count, size := layout(len(message), g)
	shards := slices.Collect(slices.Chunk(message, size))
	if last := shards[count-1]; len(last) < size {
		shards[count-1] = make([]byte, size)
		copy(shards[count-1], last)
	}
	if parity > 0 {
		shards = slices.AppendSeq(shards, slices.Chunk(make([]byte, maxParity(count)*size), size))
		if err := codes[count]().Encode(shards); err != nil {
			panic(fmt.Sprintf("datagram: encoding %d bytes: %v", len(message), err))
		}
	}
	return shards[:count+parity]
}

// An assembler puts one session's shards together again. A new message takes the slot of the oldest.
type assembler struct {
	slots [assemblySlots]assembly
	next  int
	// oldest is the lowest id that may still take a slot. A message before it may have been delivered and forgotten.
	oldest uint64
}

type assembly struct {
	id      uint64
	length  int
	gauge   gauge
	missing int // shards still needed. A finished assembly stays, so that late parity is ignored.
	message []byte
	shards  [][]byte // a data shard is its place in message, with length 0 until it arrives
}

// add takes a packet that parsePlain accepted, and returns the message if the packet completes it.
func (a *assembler) add(p *packet) []byte {
	if p.length == 0 {
		return nil
	}
	slot := a.find(p.sequence-uint64(p.offset), p.length, p.gauge)
	if slot == nil || slot.missing == 0 || len(slot.shards[p.index]) > 0 {
		return nil
	}
	slot.shards[p.index] = append(slot.shards[p.index], p.shard...)
	if slot.missing--; slot.missing > 0 {
		return nil
	}
	return slot.finish()
}

func (a *assembler) find(id uint64, length int, g gauge) *assembly {
	for i := range a.slots {
		if slot := &a.slots[i]; slot.id == id && slot.length == length && slot.gauge == g {
			return slot
		}
	}
	if id < a.oldest {
		return nil
	}
	slot := &a.slots[a.next]
	if slot.length > 0 {
		a.oldest = max(a.oldest, slot.id+1)
	}
	a.next = (a.next + 1) % len(a.slots)
	count, size := layout(length, g)
	clear(slot.shards)
	*slot = assembly{id: id, length: length, gauge: g, missing: count, message: make([]byte, count*size), shards: slot.shards[:0]}
	for i := range count {
		slot.shards = append(slot.shards, slot.message[i*size:i*size:(i+1)*size])
	}
	slot.shards = append(slot.shards, make([][]byte, maxParity(count))...)
	return slot
}

func (a *assembly) finish() []byte {
	message := a.message[:a.length:a.length]
	count, size := layout(a.length, a.gauge)
	if slices.ContainsFunc(a.shards[:count], func(shard []byte) bool { return len(shard) == 0 }) {
		if err := codes[count]().ReconstructData(a.shards); err != nil {
			panic(fmt.Sprintf("datagram: decoding %d bytes: %v", a.length, err))
		}
		for i, shard := range a.shards[:count] {
			copy(a.message[i*size:], shard)
		}
	}
	a.message = nil
	clear(a.shards)
	return message
}
