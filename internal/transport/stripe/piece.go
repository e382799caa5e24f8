package stripe

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/reedsolomon"

	"kestrel/chain"
)

const (
	// Subflows is the most subflows of one link.
	Subflows = 48
	// pieceSize fits two packets, with all headers. After a loss, TCP still allows two packets a round trip.
	pieceSize = 2600
	// control begins a probe, which is that byte alone, and an acknowledgement, which adds the number of messages delivered.
	control = 0
)

var probe = []byte{control}

func encodeAck(delivered uint64) []byte { return binary.AppendUvarint([]byte{control}, delivered) }

func decodeAck(record []byte) (delivered uint64, err error) {
	d := chain.NewDecoder(record)
	d.Require(d.Uint8() == control, "not an acknowledgement")
	delivered = d.Uvarint()
	return delivered, d.Finish()
}

// A shape says how a message of size bytes was cut: any data pieces of the data+parity suffice.
type shape struct{ size, data, parity int }

// shapeFor returns the shape that puts at most one piece on each of so many subflows, of which there are at least four.
func shapeFor(size, subflows int) shape {
	data := min((size+pieceSize-1)/pieceSize, subflows-max(subflows/4, 2))
	return shape{size: size, data: data, parity: min(2+data/4, subflows-data)}
}

func (s shape) pieceSize() int { return (s.size + s.data - 1) / s.data }

func (s shape) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(s.data, s.parity,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
}

// A piece is one record on a subflow. Messages are numbered from zero, whichever way they were sent.
type piece struct {
	shape
	number uint64
	index  int
	bytes  []byte
}

// cut returns the encoded pieces of a message.
func cut(number uint64, message []byte, s shape) [][]byte {
	header := append(binary.AppendUvarint(binary.AppendUvarint(nil, number), uint64(s.size)), byte(s.data), byte(s.parity))
	records, shards := make([][]byte, s.data+s.parity), make([][]byte, s.data+s.parity)
	for i := range records {
		records[i] = make([]byte, len(header)+1+s.pieceSize())
		records[i][copy(records[i], header)] = byte(i)
		shards[i] = records[i][len(header)+1:]
		message = message[copy(shards[i], message):]
	}
	code, err := s.code()
	if err == nil {
		err = code.Encode(shards)
	}
	if err != nil {
		panic(err) // shapeFor gives only valid shapes
	}
	return records
}

func decodePiece(record []byte, maxMessage int) (piece, error) {
	d := chain.NewDecoder(record)
	p := piece{number: d.Uvarint()}
	size := d.Uvarint()
	p.size, p.data, p.parity, p.index, p.bytes = int(size), int(d.Uint8()), int(d.Uint8()), int(d.Uint8()), d.Rest()
	d.Require(size > 0 && size <= uint64(maxMessage) && p.data > 0 && p.data+p.parity <= Subflows &&
		p.index < p.data+p.parity && len(p.bytes) == p.pieceSize(), "an impossible piece")
	return p, d.Finish()
}

// An assembly gathers the pieces of one message.
type assembly struct {
	shape
	shards [Subflows][]byte
	count  int
}

func (a *assembly) add(p piece) error {
	if p.shape != a.shape || a.shards[p.index] != nil {
		return errors.New("a piece does not fit the others of its message")
	}
	a.shards[p.index] = p.bytes
	a.count++
	return nil
}

func (a *assembly) complete() bool { return a.count >= a.data }

// cost is the memory that the assembly can come to hold, roughly.
func (a *assembly) cost() int { return (a.data+a.parity)*a.pieceSize() + 1024 }

func (a *assembly) message() ([]byte, error) {
	code, err := a.code()
	if err == nil {
		err = code.ReconstructData(a.shards[:a.data+a.parity])
	}
	if err != nil {
		return nil, err
	}
	message := make([]byte, 0, a.data*a.pieceSize())
	for _, shard := range a.shards[:a.data] {
		message = append(message, shard...)
	}
	return message[:a.size], nil
}
