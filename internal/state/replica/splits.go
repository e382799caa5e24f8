package replica

import (
	"crypto/sha256"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A history has room for only so many splits. The count of those that each source has caused is saved, so that none can take them all over several starts.

// A split is the slot of the block after which a gap was split, and a hash of the source's name, which may be a URL with a token.
type split struct {
	slot   chain.Slot
	source uint64
}

func hashSource(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return be.Uint64(sum[:])
}

// splits returns those that the history still has.
func (hs *History) splits() (open []split) {
	row, _ := hs.store.Get(store.Purpose, splitsRow) // A failure stops the node by way of Store.Err.
	history := hs.blocks.published.Load().history
	for ; len(row) >= 16; row = row[16:] {
		noted := split{chain.Slot(be.Uint64(row)), be.Uint64(row[8:])}
		if slices.ContainsFunc(history, func(s span) bool { return s.until == noted.slot+1 }) {
			open = append(open, noted)
		}
	}
	return open
}

// SplitsBy counts the history's splits that NoteSplit has put down to a source.
func (hs *History) SplitsBy(source string) int {
	return len(slices.DeleteFunc(hs.splits(), func(s split) bool { return s.source != hashSource(source) }))
}

// NoteSplit comes just before a split is applied, so that no crash keeps the split without it. It belongs to the goroutine that fills gaps.
func (hs *History) NoteSplit(slot chain.Slot, source string) error {
	var row []byte
	for _, s := range append(hs.splits(), split{slot, hashSource(source)}) {
		row = be.AppendUint64(be.AppendUint64(row, uint64(s.slot)), s.source)
	}
	return hs.store.Write([]store.Change{{Key: store.Key{Table: store.Purpose, N: splitsRow}, Value: row}})
}
