package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// Blocks reads and encodes the partial blocks of a replica, in memory or on its disk. All its other parts are built on this one.
type Blocks struct {
	*folder
	network func() *chain.Network

	// published is the latest copy of the Writer's draft.
	published atomic.Pointer[view]
	// head is the Writer's Head, which that copy lacks until it is shown.
	head atomic.Pointer[Executed]

	// ledgerMu is held to change the ledger's base, and by readers to look an entry up.
	ledgerMu sync.RWMutex
	ledger   *ledger.Ledger
	// sealPath leads from a sealed block that a snapshot has skipped, or is nil.
	sealPath atomic.Pointer[ancestry.Path]
}

// Frame returns a partial block of the shown chain, which the caller must not change.
// It fails with ErrNotFound above that chain, and with ErrPruned outside the history.
func (bs *Blocks) Frame(seq uint64) (*chain.Frame, error) { return bs.frame(bs.published.Load(), seq) }

// Header is like Frame, but also has the header just before the history's first frame.
func (bs *Blocks) Header(seq uint64) (*chain.Header, error) {
	return bs.header(bs.published.Load(), seq)
}

// Certificate returns the certificate that names this very partial block, if the replica has one.
func (bs *Blocks) Certificate(seq uint64) *chain.Certificate {
	// A failure of the store stops the node by way of Store.Err.
	certificate, _ := bs.certificate(bs.published.Load(), seq)
	return certificate
}

// LatestLock returns the latest locked header with the certificate that names it, or nil if the replica has none.
func (bs *Blocks) LatestLock() *chain.Anchor {
	if anchor := bs.published.Load().lockAnchor; len(anchor.Headers) == 1 {
		return &anchor
	}
	return nil
}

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

// storedHeader returns the header of a frame that the history holds. The
// header before each span is stored too, but its receipts are not.
func (bs *Blocks) storedHeader(v *view, seq uint64) (*chain.Header, error) {
	if seq <= v.history[0].after || slices.ContainsFunc(v.history, func(s span) bool { return s.after == seq }) {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return bs.header(v, seq)
}

func (bs *Blocks) header(v *view, seq uint64) (*chain.Header, error) {
	switch {
	case seq >= v.first() && seq <= v.shown:
		return &v.entry(seq).Header, nil
	case seq == 0:
		return &bs.genesis.Network.Origin().Header, nil
	case seq > v.shown:
		return nil, fmt.Errorf("partial block %d: %w", seq, ErrNotFound)
	}
	// A final partial block's row can be missing only if it was pruned or never held.
	header, err := load[chain.Header](bs.folder, store.Headers, seq)
	if header == nil && err == nil {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return header, err
}

func (bs *Blocks) certificate(v *view, seq uint64) (*chain.Certificate, error) {
	c, err := bs.savedCertificate(v, seq)
	if c != nil && c.ByRestart() && bs.network().VerifyCertificate(c) != nil {
		return nil, nil // a later restart has replaced the one that it refers to
	}
	return c, err
}

func (bs *Blocks) savedCertificate(v *view, seq uint64) (*chain.Certificate, error) {
	switch {
	case seq > v.locked:
		return nil, nil
	case seq > v.first():
		return v.entry(seq).certificate, nil
	}
	return load[chain.Certificate](bs.folder, store.Certificates, seq)
}

// anchor returns the headers from seq from to the first certificate at or after seq through.
// If through is provisional, the anchor is the first header alone.
func (bs *Blocks) anchor(v *view, from, through uint64) (chain.Anchor, error) {
	var anchor chain.Anchor
	for seq := from; anchor.Certificate == nil; seq++ {
		if seq > max(v.locked, through) {
			// The chain in this view ends with a snapshot, which brings no certificate of its own.
			return chain.Anchor{}, fmt.Errorf("a certificate for partial block %d is %w", through, ErrPruned)
		}
		header, err := bs.header(v, seq)
		if err != nil {
			return chain.Anchor{}, err
		}
		anchor.Headers = append(anchor.Headers, *header)
		if through > v.locked {
			break
		}
		if seq >= through {
			if anchor.Certificate, err = bs.certificate(v, seq); err != nil {
				return chain.Anchor{}, err
			}
		}
	}
	return anchor, nil
}

// seek returns the first seq from this one on whose header matches. One must be shown.
func (bs *Blocks) seek(v *view, seq uint64, match func(*chain.Header) bool) (uint64, error) {
	for ; ; seq++ {
		if header, err := bs.header(v, seq); err != nil || match(header) {
			return seq, err
		}
	}
}

// StartBefore returns the seq at which the latest unbroken stretch of history begins that does so by a slot, or 0.
func (bs *Blocks) StartBefore(slot chain.Slot) uint64 {
	v := bs.published.Load()
	for _, s := range slices.Backward(v.history) {
		if header, err := bs.header(v, s.after); err == nil && header.Slot <= slot {
			return s.after
		}
	}
	return 0
}
