package transit

import (
	"math/bits"

	"kestrel/chain"
)

// A sendTable maps hashes to open sends, with linear probing. It costs a send one miss of the cache where a map costs about three.
// It never deletes: when it fills up, it is rebuilt without what is over.
type sendTable struct {
	entries []sendEntry
	// used counts the entries that have a key, and held those whose sends are not zero.
	used, held int
	// rebuiltAt is the final slot at which it was last rebuilt.
	rebuiltAt chain.Slot
}

// A sendEntry is empty if its key is zero.
type sendEntry struct {
	key uint64
	openSends
}

// find returns a key's entry, or the empty one where it belongs.
func (t *sendTable) find(key uint64) *sendEntry {
	at, _ := bits.Mul64(key|1, uint64(len(t.entries)))
	for t.entries[at].key != key|1 && t.entries[at].key != 0 {
		if at++; at == uint64(len(t.entries)) {
			at = 0
		}
	}
	return &t.entries[at]
}

func (t *sendTable) get(key uint64) openSends {
	if len(t.entries) == 0 {
		return openSends{}
	}
	return t.find(key).openSends
}

// set must follow a call of tidy, if the key is new.
func (t *sendTable) set(key uint64, sends openSends) {
	e := t.find(key)
	if e.key == 0 {
		t.used++
	}
	if e.openSends == (openSends{}) {
		t.held++
	}
	if sends == (openSends{}) {
		t.held--
	}
	*e = sendEntry{key | 1, sends}
}

// tidy makes room for another key, and forgets what is over if that could keep one out.
func (t *sendTable) tidy(final chain.Slot) {
	if 4*t.used < 3*len(t.entries) && (t.held < mostInShard || final == t.rebuiltAt) {
		return
	}
	open := t.entries[:0]
	for _, e := range t.entries {
		if e.mayExecuteAfter(final) {
			open = append(open, e)
		}
	}
	*t = sendTable{entries: make([]sendEntry, 8+3*len(open)), rebuiltAt: final}
	for _, e := range open {
		t.set(e.key, e.openSends)
	}
}
