package anchor

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/signstate"
)

const (
	// The file has so many slots, each with so many copies of one page.
	slots, copies, pageSize = 2, 2, 4096
	// The earliest key or chain makes room for one more than these.
	maxKeys, maxChains = 32, 8
)

// format begins each page.
var format = [16]byte([]byte("kestrel anchor 1"))

// A Record is all that an anchor holds.
type Record struct {
	// Writes counts the changes since it was made.
	Writes uint64
	// Born says that the first key was made with the anchor, and has signed on no chain but these.
	Born bool
	// Keys are those that its validator has held, the earliest first.
	Keys   []chain.PublicKey
	Chains []Chain
}

// A Chain is what an anchor remembers of one chain. A successor is another.
type Chain struct {
	ID chain.Hash
	signstate.State
}

// A page is a Record as it is stored: big-endian, padded with zeros, and ending in its SHA-256.
type page struct {
	Format               [16]byte
	Writes               uint64
	Born                 bool
	KeyCount, ChainCount uint8
	Keys                 [maxKeys]chain.PublicKey
	Chains               [maxChains]Chain
}

// encode returns a slot.
func (r *Record) encode() []byte {
	p := page{Format: format, Writes: r.Writes, Born: r.Born}
	p.KeyCount, p.ChainCount = uint8(copy(p.Keys[:], r.Keys)), uint8(copy(p.Chains[:], r.Chains))
	data := make([]byte, pageSize-sha256.Size)
	if _, err := binary.Encode(data, binary.BigEndian, &p); err != nil {
		panic(err) // A page has a fixed size, which fits.
	}
	sum := sha256.Sum256(data)
	return bytes.Repeat(append(data, sum[:]...), copies)
}

// decode reports whether the bytes are a whole page.
func decode(data []byte) (Record, bool) {
	var p page
	if _, err := binary.Decode(data, binary.BigEndian, &p); err != nil || p.KeyCount == 0 || p.KeyCount > maxKeys || p.ChainCount > maxChains {
		return Record{}, false
	}
	r := Record{Writes: p.Writes, Born: p.Born, Keys: p.Keys[:p.KeyCount], Chains: p.Chains[:p.ChainCount]}
	return r, bytes.Equal(data, r.encode()[:pageSize])
}

func (r *Record) find(id chain.Hash) int {
	return slices.IndexFunc(r.Chains, func(c Chain) bool { return c.ID == id })
}

func (r *Record) state(id chain.Hash) signstate.State {
	if i := r.find(id); i >= 0 {
		return r.Chains[i].State
	}
	if r.Born {
		return signstate.State{Stage: signstate.Fresh, Born: r.Keys[0]}
	}
	return signstate.State{Stage: signstate.Adopting}
}

func (r *Record) setState(id chain.Hash, state signstate.State) {
	if i := r.find(id); i >= 0 {
		r.Chains[i].State = state
	} else if r.Chains = append(r.Chains, Chain{id, state}); len(r.Chains) > maxChains {
		r.Chains, r.Born = r.Chains[1:], false
	}
}

// doubt leaves what holds even if a later write has been lost: how far the key had come at least, and which rivals it must not pledge.
func (r *Record) doubt() {
	r.Born = false
	for i, c := range r.Chains {
		c.Note.Partial = true
		r.Chains[i].State = signstate.State{Stage: signstate.Adopting, Locked: c.Locked, Note: c.Note}
	}
}

func (r *Record) addKey(key chain.PublicKey) {
	if r.Keys = append(r.Keys, key); len(r.Keys) > maxKeys {
		r.Keys, r.Born = r.Keys[1:], false
	}
}

// Has reports whether the anchor is that of a key.
func (r *Record) Has(key chain.PublicKey) bool { return slices.Contains(r.Keys, key) }
