package replica

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/indexrow"
	"kestrel/internal/state/store"
)

// A Spoilt partial block is final, and has a row that cannot be read.
type Spoilt struct {
	Seq  uint64
	Hash chain.Hash
	// OnlyBodies says that all but its sub-blocks can be read.
	OnlyBodies bool
}

// Repair reads the damaged rows again, since the fault may have passed. It makes those anew that follow from others, and returns
// the partial blocks to fetch for Rewrite, the last to be found first. It belongs to the goroutine that fills gaps.
//
// A section's addresses are written again with the next checkpoint.
func (hs *History) Repair() (wanted []Spoilt) {
	var seqs []uint64
	onlyBodies := map[uint64]bool{}
	for _, key := range slices.Backward(hs.store.Damaged()) {
		if _, err := hs.store.Get(key.Table, key.N); err == nil {
			continue
		}
		if seq, ok := seqOf(key); ok {
			if _, again := onlyBodies[seq]; again {
				onlyBodies[seq] = false
			} else {
				seqs, onlyBodies[seq] = append(seqs, seq), key.Table == store.Wholes
			}
		}
		switch key.Table {
		case store.Purchases:
			hs.indexAgain(chain.Expiry(key.N), hs.blocks.published.Load().history.latest().after)
		case store.Ledgers:
			if hs.store.IsGone(key.Table, key.N) { // Without its head that copy is not used, and an earlier one serves.
				_ = hs.store.Write([]store.Change{{Key: key}, {Key: store.Key{Table: key.Table, N: key.N | headPiece}}})
			}
		default:
		}
	}
	for _, seq := range seqs {
		if hash, ok := hs.blocks.FinalHash(seq); ok {
			wanted = append(wanted, Spoilt{seq, hash, onlyBodies[seq]})
		}
	}
	return wanted
}

// seqOf returns the partial block that a row is part of, if any.
func seqOf(key store.Key) (seq uint64, ok bool) {
	switch key.Table {
	case store.Headers, store.Certificates, store.Wholes:
		return key.N, true
	case store.Receipts:
		return key.N / rowsPerFrame, true
	default:
		return 0, false
	}
}

// FinalHash returns the hash of a final partial block, by whichever way can be read.
func (bs *Blocks) FinalHash(seq uint64) (chain.Hash, bool) {
	v := bs.published.Load()
	hash, known := v.ancestry.Hash(seq)
	if !known {
		if child, err := bs.header(v, seq+1); err == nil {
			hash, known = child.Parent, true
		} else if own, err := bs.header(v, seq); err == nil {
			hash, known = own.Hash, true
		}
	}
	return hash, known && seq <= v.final
}

// Rewrite replaces the damaged rows of a partial block, which the caller has verified.
func (hs *History) Rewrite(p *Piece) error {
	var rows []store.Change
	put := func(t store.Table, n uint64, value []byte) {
		if hs.store.IsDamaged(t, n) {
			rows = append(rows, store.Change{Key: store.Key{Table: t, N: n}, Value: value})
		}
	}
	frame := &chain.Frame{Header: p.Header, Receipts: p.Receipts}
	hs.blocks.pastRows(frame, put)
	if !p.Brief {
		put(store.Wholes, p.Seq, p.Whole.Append(nil))
	}
	if p.Certificate != nil {
		put(store.Certificates, p.Seq, p.Certificate.Append(nil))
	} else if hs.store.IsGone(store.Certificates, p.Seq) { // Without one for this very partial block, proofs lead on to the next.
		put(store.Certificates, p.Seq, nil)
	}
	return hs.store.Write(rows)
}

// indexAgain writes the index's row for an expiry, from the frames after a seq, which are all stored. It reports false
// unless those include every frame that can have settled such a purchase, and can be read.
func (hs *History) indexAgain(expiry chain.Expiry, after uint64) bool {
	v, last, readable := hs.blocks.published.Load(), expiry.LastSlot(), true
	// first is the earliest partial block, from after on, that is late enough to have settled one.
	first := after + uint64(sort.Search(int(v.final-after), func(i int) bool {
		header, err := hs.blocks.header(v, after+uint64(i))
		readable = readable && err == nil
		return err != nil || header.Slot+lifetimeSlots >= last
	}))
	if !readable || first == after && after > 0 {
		return false
	}
	row := []byte{}
	for seq := max(first, 1); seq <= v.final; seq++ {
		frame, err := hs.blocks.storedFrame(v, seq)
		if err != nil {
			return false
		}
		if frame.Header.Slot > last {
			return hs.store.Write([]store.Change{{Key: store.Key{Table: store.Purchases, N: uint64(expiry)}, Value: indexrow.Build(expiry, row)}}) == nil
		}
		for i := range frame.Receipts {
			if receipt := &frame.Receipts[i]; receipt.Outcome.Settles() && receipt.Expiry == expiry {
				row = appendIndexEntries(row, receipt, placeOf(seq, uint32(i)))
			}
		}
	}
	return false
}

// storedFrame is like frame, but also reads what a Gap has stored, and the history has yet to include.
func (bs *Blocks) storedFrame(v *view, seq uint64) (*chain.Frame, error) {
	if seq > v.first() {
		return bs.frame(v, seq)
	}
	header, err := bs.header(v, seq)
	if err != nil {
		return nil, err
	}
	return bs.loadFrame(header)
}

// mendPatience is for how many blocks subscribers wait for a damaged row to be fetched again.
const mendPatience = 60

// mending says at which final block the list of damaged rows was last seen to change.
type mending struct {
	mu      sync.Mutex
	changes int64
	since   uint64
}

// goesOn reports whether that was recent.
func (m *mending) goesOn(changes int64, final uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if changes != m.changes {
		m.changes, m.since = changes, final
	}
	return final < m.since+mendPatience
}

// skipDamage returns nil while a cursor's next event may yet be mended. After that it resets the cursor to the next end of a block that can be read.
func (fd *Feed) skipDamage(v *view, c Cursor) *Step {
	if fd.mending.goesOn(fd.store.DamageChanges(), v.tip(chain.Final).Header.Block) {
		return nil
	}
	for seq := c.Head() + 1; seq <= v.final; seq++ {
		header, err := fd.chain.header(v, seq)
		if err == nil && header.Closes {
			return newStep(api.EventReset, header, cursorAfter(header))
		} else if err != nil && !errors.Is(err, store.ErrUnreadable) {
			return fd.reset(c)
		}
	}
	return nil
}
