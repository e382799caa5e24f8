package ledger

import (
	"bytes"
	"hash/maphash"

	"kestrel/chain"
)

// A stored is the encoding of a [chain.Record], or nil for none. Its bytes never change.
// They begin with the deadline and the key, so comparing them gives the order in which records expire.
type stored []byte

const deadlineSize = 4

func (s stored) deadline() chain.Expiry { return chain.Expiry(be.Uint32(s)) }

func (s stored) expired(slot chain.Slot) bool { return passed(s.deadline(), slot) }

func passed(deadline chain.Expiry, slot chain.Slot) bool {
	return deadline != 0 && deadline <= slot.Second()
}

func (s stored) keyEnd() int { return deadlineSize + 2 + int(s[deadlineSize]) }

// key returns what [chain.RecordKey.Append] wrote.
func (s stored) key() []byte { return s[deadlineSize:s.keyEnd()] }

func (s stored) table() chain.Table { return chain.Table(s[deadlineSize+1]) }

// parts returns the key without its length and table.
func (s stored) parts() []byte { return s.key()[2:] }

func (s stored) owner() *chain.Address { return (*chain.Address)(s[s.keyEnd():]) }

func (s stored) isOwned() bool { return s != nil && !s.owner().Is(&chain.Address{}) }

// isDue reports whether the record waits for a sweep in the slot.
func (s stored) isDue(slot chain.Slot) bool { return s != nil && s.expired(slot) && s.isOwned() }

// isBrief reports whether the record has a deadline and no owner. Its expiry changes nothing else, so it needs no sweep: the log drops it.
func (s stored) isBrief() bool { return s.deadline() != 0 && !s.isOwned() }

func (s stored) value() []byte { return s[s.keyEnd()+addressSize+2 : len(s) : len(s)] }

// firstLength returns the length of the record that some bytes begin with, unless they end before it does.
func firstLength(b []byte) (length int, whole bool) {
	if len(b) <= deadlineSize {
		return 0, false
	}
	if length = stored(b).keyEnd() + addressSize + 2; length <= len(b) {
		length += int(be.Uint16(b[length-2:]))
	}
	return length, length <= len(b)
}

// tombstone returns what stands for the record's removal in a list of changes: its encoding up to the end of its key.
func (s stored) tombstone() stored { return s[:s.keyEnd()] }

// orNone returns nil for a tombstone.
func (s stored) orNone() stored {
	if len(s) == s.keyEnd() {
		return nil
	}
	return s
}

func (s stored) record() chain.Record {
	return chain.Record{Key: s.table().Key(s.parts()), Owner: *s.owner(), Deadline: s.deadline(), Value: s.value()}
}

// recordIn returns the record, unless there is none or it has expired in the slot.
func (s stored) recordIn(slot chain.Slot) (chain.Record, bool) {
	if s == nil || s.expired(slot) {
		return chain.Record{}, false
	}
	return s.record(), true
}

// standing reads a record of [chain.StandingTable], or none.
func (s stored) standing() (standing chain.Standing) {
	if s != nil {
		standing.Read(chain.NewDecoder(s.value()))
	}
	return standing
}

func compareStored(a, b stored) int { return bytes.Compare(a, b) }

// keyRoom has room for any encoded key.
type keyRoom [2 + chain.MaxRecordKey]byte

// hashKey gives the keys of scarce tables only a few of the index's shards, which therefore stay in the caches.
func hashKey(key []byte) uint64 {
	const scarceShardBits = 4
	hash := maphash.Bytes(seed, key)
	if isScarce(key) {
		hash >>= shardBits - scarceShardBits
	}
	return hash
}

// isScarce reports whether a key is one that nearly every sale looks up, and hardly any finds.
func isScarce(key []byte) bool {
	table := chain.Table(key[1])
	return table == chain.FencesTable || table == chain.CancelsTable
}
