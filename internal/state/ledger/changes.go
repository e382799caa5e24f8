package ledger

import (
	"bytes"

	"kestrel/chain"
)

// recordChanges holds the records that one layer has put, and the tombstones of those that it has removed.
type recordChanges struct {
	data []byte
	// list has the latest change for each key, and places finds it.
	list   []recordChange
	places placeTable
	// scarce is a filter of those keys alone, which is far smaller than the layer's: see isScarce.
	scarce [128]uint64
	// earliest is no later than any deadline among the records, or 0 if none has one.
	earliest chain.Expiry
	// sorted has the list in the order of the log. It belongs to Merge.
	sorted []recordChange
}

type recordChange struct {
	hash  uint64
	start uint32 // in data
	size  uint16
	// fresh says that neither the base nor an earlier layer has the key, which spares Merge a search.
	fresh bool
}

// reset empties the changes, and leaves room for as many as there were.
func (c *recordChanges) reset() {
	c.places.reset(len(c.list))
	clear(c.scarce[:])
	c.data, c.list, c.sorted, c.earliest = c.data[:0], c.list[:0], c.sorted[:0], 0
}

func (c recordChange) in(data []byte) stored { return data[c.start:][:c.size] }

func (c *recordChanges) at(i int) stored { return c.list[i].in(c.data) }

func (c *recordChanges) place(key []byte, hash uint64) (int, bool) {
	return c.places.find(uint32(hash), func(i int) bool { return bytes.Equal(c.at(i).key(), key) })
}

// putKeys yields the hashes of all but the tombstones.
func (c *recordChanges) putKeys(yield func(uint64) bool) {
	for i, change := range c.list {
		if c.at(i).orNone() != nil && !yield(change.hash) {
			return
		}
	}
}

// standings yields each account whose standing has changed, with whether it has one now.
func (c *recordChanges) standings(yield func(*chain.Address, bool) bool) {
	for i := range c.list {
		if s := c.at(i); s.table() == chain.StandingTable && !yield((*chain.Address)(s.parts()), s.orNone() != nil) {
			return
		}
	}
}

// mayHave is wrong about one key in a hundred thousand, and only by saying yes.
func (c *recordChanges) mayHave(hash uint64) bool {
	_, found := c.places.find(uint32(hash), func(int) bool { return true })
	return found
}

// mayHaveScarce is mayHave for a scarce key.
func (c *recordChanges) mayHaveScarce(hash uint64) bool {
	return filter(c.scarce[:]).mayHave(uint32(hash)) && c.mayHave(hash)
}

// set copies a record or a tombstone.
func (c *recordChanges) set(s stored, hash uint64) {
	if i, known := c.place(s.key(), hash); known {
		c.replace(i, s, hash)
	} else {
		c.add(s, hash)
	}
}

// add is set for a key that has no change yet.
func (c *recordChanges) add(s stored, hash uint64) {
	if c.places.add(uint32(hash), len(c.list)); isScarce(s.key()) {
		filter(c.scarce[:]).add(uint32(hash))
	}
	c.list = append(c.list, recordChange{})
	c.replace(len(c.list)-1, s, hash)
}

// addFresh is add for a record whose key no earlier state has either.
func (c *recordChanges) addFresh(s stored, hash uint64) {
	c.add(s, hash)
	c.list[len(c.list)-1].fresh = true
}

func (c *recordChanges) replace(i int, s stored, hash uint64) {
	c.list[i] = recordChange{hash: hash, start: uint32(len(c.data)), size: uint16(len(s))}
	c.data = append(c.data, s...)
	if s.orNone().isOwned() {
		c.earliest = earlier(c.earliest, s.deadline())
	}
}

// Record returns a record as it is after a layer, unless there is none or it has expired.
func (l *Ledger) Record(at *Layer, key chain.RecordKey) (chain.Record, bool) {
	record, found := l.storedUnder(at, key).recordIn(at.slot)
	record.Value = bytes.Clone(record.Value)
	return record, found
}

// Standing returns an account's standing after a layer.
func (l *Ledger) Standing(at *Layer, address chain.Address) chain.Standing {
	return l.storedUnder(at, chain.StandingTable.Key(address[:])).standing()
}

func (l *Ledger) storedUnder(at *Layer, key chain.RecordKey) stored {
	encoded := key.Encoded()
	return l.storedAt(at, encoded, hashKey(encoded))
}

// storedAt also finds a record that has expired, until it is removed.
func (l *Ledger) storedAt(at *Layer, key []byte, hash uint64) stored {
	if s := l.changeAt(at, key, hash); s != nil {
		return s.orNone()
	}
	_, s := l.records.find(key, hash)
	return s
}

// changeAt returns a key's latest record or tombstone in the layers above the base, or nil.
func (l *Ledger) changeAt(at *Layer, key []byte, hash uint64) stored {
	scarce := isScarce(key)
	for layer := at; layer != l.base; layer = layer.below() {
		if len(layer.records.list) == 0 || scarce && !filter(layer.records.scarce[:]).mayHave(uint32(hash)) || !layer.filter.mayHave(uint32(hash)) {
			continue
		}
		if i, ok := layer.records.place(key, hash); ok {
			return layer.records.at(i)
		}
	}
	return nil
}
