package replica

import (
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// Blocks reads and encodes the frames of a [Chain], in memory or on its disk. That takes the ledger, since receipts name accounts by their numbers.
type Blocks struct {
	*Chain

	// ledgerMu is held to change the ledger's base, and by readers to look an entry up.
	ledgerMu sync.RWMutex
	ledger   *ledger.Ledger
}

// Frame returns a partial block of the shown chain, which the caller must not change.
// It fails with ErrNotFound above that chain, and with ErrPruned outside the history.
func (bs *Blocks) Frame(seq uint64) (*chain.Frame, error) { return bs.frame(bs.published.Load(), seq) }

func (bs *Blocks) frame(v *view, seq uint64) (*chain.Frame, error) {
	if seq > v.first() && seq <= v.shown {
		return &v.entry(seq).Frame, nil
	}
	header, err := bs.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	return bs.loadFrame(header)
}
