package replica

import (
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A view is the chain at one moment. A published view never changes, and
// neither does a locked partial block on the disk, so readers need no lock.
//
// first ≤ final ≤ locked ≤ shown ≤ the last entry's seq.
type view struct {
	// entries are the latest partial blocks. Only the header of the first
	// can be relied on, because it may have come from a snapshot.
	entries              []entry
	final, locked, shown uint64
	// term is the latest whose proposer is known to build on the shown chain.
	term    chain.Term
	revoked []revokedFrame // the oldest first
	history history
	changed chan struct{}
}

type entry struct {
	*Executed
	certificate *chain.Certificate // if one names this very partial block
}

// A revokedFrame is one that a proposer of a later term replaced.
type revokedFrame struct {
	*chain.Frame
	by chain.Term
}

func (v *view) first() uint64 { return v.entries[0].Header.Seq }

func (v *view) entry(seq uint64) *entry { return &v.entries[seq-v.first()] }

func (v *view) show(seq uint64) {
	v.shown = max(v.shown, seq)
	v.term = max(v.term, v.entry(v.shown).Header.Term)
}

// tip returns the latest partial block at a level.
func (v *view) tip(level chain.Level) *Executed {
	switch level {
	case chain.Provisional:
		return v.entry(v.shown).Executed
	case chain.Locked:
		return v.entry(v.locked).Executed
	}
	return v.entry(v.final).Executed
}

func (v *view) level(seq uint64) chain.Level {
	switch {
	case seq <= v.final:
		return chain.Final
	case seq <= v.locked:
		return chain.Locked
	}
	return chain.Provisional
}

// Tips are the ends of the chain at one moment.
type Tips struct {
	Shown, Locked, Final chain.Header
	// Oldest is the seq from which every frame is held.
	Oldest uint64
}

// At returns the end of the chain at a level.
func (t *Tips) At(level chain.Level) *chain.Header {
	return [...]*chain.Header{chain.Provisional: &t.Shown, chain.Locked: &t.Locked, chain.Final: &t.Final}[level]
}

// Tips returns the ends of the chain.
func (r *Replica) Tips() Tips {
	v := r.published.Load()
	return Tips{
		Shown: v.entry(v.shown).Header, Locked: v.entry(v.locked).Header, Final: v.entry(v.final).Header,
		Oldest: v.history.latest().after + 1,
	}
}

// Frame returns a partial block of the shown chain, which the caller must not change.
// It fails with ErrNotFound above that chain, and with ErrPruned outside the history.
func (r *Replica) Frame(seq uint64) (*chain.Frame, error) { return r.frame(r.published.Load(), seq) }

// Header is like Frame, but also has the header just before the history's first frame.
func (r *Replica) Header(seq uint64) (*chain.Header, error) { return r.header(r.published.Load(), seq) }

// Certificate returns the certificate that names this very partial block, if the replica has one.
func (r *Replica) Certificate(seq uint64) *chain.Certificate {
	// A failure of the store stops the node by way of Store.Err.
	certificate, _ := r.certificate(r.published.Load(), seq)
	return certificate
}

func (r *Replica) frame(v *view, seq uint64) (*chain.Frame, error) {
	if seq > v.first() && seq <= v.shown {
		return &v.entry(seq).Frame, nil
	}
	header, err := r.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	return r.loadFrame(header)
}

// storedHeader returns the header of a frame that the history holds. The
// header before each span is stored too, but its receipts are not.
func (r *Replica) storedHeader(v *view, seq uint64) (*chain.Header, error) {
	if seq <= v.history[0].after || slices.ContainsFunc(v.history, func(s span) bool { return s.after == seq }) {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return r.header(v, seq)
}

func (r *Replica) header(v *view, seq uint64) (*chain.Header, error) {
	switch {
	case seq >= v.first() && seq <= v.shown:
		return &v.entry(seq).Header, nil
	case seq == 0:
		return &r.genesis.Network.Origin().Header, nil
	}
	row, err := r.row(v, store.Headers, seq)
	if err != nil {
		return nil, err
	}
	header, err := chain.Decode[chain.Header](row)
	return header, r.damaged(err)
}

func (r *Replica) certificate(v *view, seq uint64) (*chain.Certificate, error) {
	switch {
	case seq > v.locked:
		return nil, nil
	case seq > v.first():
		return v.entry(seq).certificate, nil
	}
	row, err := r.store.Get(store.Certificates, seq)
	if row == nil {
		return nil, err
	}
	certificate, err := chain.Decode[chain.Certificate](row)
	return certificate, r.damaged(err)
}

// row reads a final partial block's row. It can be missing only if it was pruned or never held.
func (r *Replica) row(v *view, table store.Table, seq uint64) ([]byte, error) {
	if seq > v.shown {
		return nil, fmt.Errorf("partial block %d: %w", seq, ErrNotFound)
	}
	row, err := r.store.Get(table, seq)
	if err == nil && row == nil {
		err = fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return row, err
}

// damaged turns an error about stored bytes into a failure of the store, which stops the node.
func (r *Replica) damaged(err error) error {
	if err == nil {
		return nil
	}
	return r.store.Fail(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
}

// anchor returns the headers from seq from to the first certificate at or after seq through.
// If through is provisional, the anchor is the first header alone.
func (r *Replica) anchor(v *view, from, through uint64) (chain.Anchor, error) {
	var anchor chain.Anchor
	for seq := from; anchor.Certificate == nil; seq++ {
		if seq > max(v.locked, through) {
			// The chain in this view ends with a snapshot, which brings no certificate of its own.
			return chain.Anchor{}, fmt.Errorf("a certificate for partial block %d is %w", through, ErrPruned)
		}
		header, err := r.header(v, seq)
		if err != nil {
			return chain.Anchor{}, err
		}
		anchor.Headers = append(anchor.Headers, *header)
		if through > v.locked {
			break
		}
		if seq >= through {
			if anchor.Certificate, err = r.certificate(v, seq); err != nil {
				return chain.Anchor{}, err
			}
		}
	}
	return anchor, nil
}

// seek returns the first seq from this one on whose header matches. One must be shown.
func (r *Replica) seek(v *view, seq uint64, match func(*chain.Header) bool) (uint64, error) {
	for ; ; seq++ {
		if header, err := r.header(v, seq); err != nil || match(header) {
			return seq, err
		}
	}
}
