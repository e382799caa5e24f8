package compact

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"sync"
)

// DeflateSubprotocol is offered by a client that takes responses compressed, each as a binary message:
// the byte Deflated, and then the JSON in the format of RFC 1951. A node does that for the proofs of locked and final receipts.
const DeflateSubprotocol = "kestrel.deflate"

// Deflated begins such a message.
const Deflated = 0

// MostDeflated is the size of the largest response that may be compressed.
const MostDeflated = 64 << 10

// IsDeflated reports whether a node's binary message is a compressed response.
func IsDeflated(message []byte) bool { return len(message) > 0 && message[0] == Deflated }

var inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// Inflate returns the response in such a message.
func Inflate(message []byte) ([]byte, error) {
	inflater := inflaters.Get().(io.Reader)
	defer inflaters.Put(inflater)
	if err := inflater.(flate.Resetter).Reset(bytes.NewReader(message[1:]), nil); err != nil {
		return nil, err
	}
	response, err := io.ReadAll(io.LimitReader(inflater, MostDeflated+1))
	if len(response) > MostDeflated {
		return nil, errors.New("a compressed response is too large")
	}
	return response, err
}
