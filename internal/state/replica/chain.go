package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/store"
)

// A Chain is the half of a replica that needs no ledger: the verified headers and certificates, the epochs, the seals,
// and what is known of forks and of an end. Any goroutine may use it.
type Chain struct {
	*folder
	Epochs *Epochs

	// published is the latest copy of the chainWriter's draft.
	published atomic.Pointer[view]
	// head is the chainWriter's Head, which that copy lacks until it is shown.
	head atomic.Pointer[Executed]
	// sealPath leads from a sealed block that a snapshot has skipped, or is nil.
	sealPath atomic.Pointer[ancestry.Path]

	forks  Forks
	ending Ending
	seals  Seals
}

func newChain(f *folder) *Chain {
	c := &Chain{folder: f}
	c.Epochs = &Epochs{folder: f, chain: c, forks: &c.forks, ending: &c.ending}
	return c
}

// loadGuards reads what is known of forks, an end and seals. The epochs must have been loaded.
func (c *Chain) loadGuards() error { return cmp.Or(c.forks.load(c), c.ending.load(c), c.seals.load(c)) }

// Ancestry returns the hashes of the locked chain.
func (c *Chain) Ancestry() *ancestry.Tree {
	return c.published.Load().ancestry.With(c.sealPath.Load())
}

// Changed returns a channel that is closed at the next change that readers can see.
// Take it before looking, so that no change slips in between.
func (c *Chain) Changed() <-chan struct{} { return c.published.Load().changed }

// Header returns a header of the shown chain, or the one just before the history's first frame, which the caller must not change.
// It fails with ErrNotFound above that chain, and with ErrPruned outside the history.
func (c *Chain) Header(seq uint64) (*chain.Header, error) {
	return c.header(c.published.Load(), seq)
}

// Certificate returns the certificate that names this very partial block, if the replica has one.
func (c *Chain) Certificate(seq uint64) *chain.Certificate {
	// A failure of the store stops the node by way of Store.Err.
	certificate, _ := c.certificate(c.published.Load(), seq)
	return certificate
}

// LatestLock returns the latest locked header with the certificate that names it, or nil if the replica has none.
func (c *Chain) LatestLock() *chain.Anchor {
	if anchor := c.published.Load().lockAnchor; len(anchor.Headers) == 1 {
		return &anchor
	}
	return nil
}

// storedHeader returns the header of a frame that the history holds. The
// header before each span is stored too, but its receipts are not.
func (c *Chain) storedHeader(v *view, seq uint64) (*chain.Header, error) {
	if seq <= v.history[0].after || slices.ContainsFunc(v.history, func(s span) bool { return s.after == seq }) {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return c.header(v, seq)
}

func (c *Chain) header(v *view, seq uint64) (*chain.Header, error) {
	switch {
	case seq >= v.first() && seq <= v.shown:
		return &v.entry(seq).Header, nil
	case seq == 0:
		return &c.genesis.Network.Origin().Header, nil
	case seq > v.shown:
		return nil, fmt.Errorf("partial block %d: %w", seq, ErrNotFound)
	}
	// A final partial block's row can be missing only if it was pruned or never held.
	header, err := load[chain.Header](c.folder, store.Headers, seq)
	if header == nil && err == nil {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return header, err
}

func (c *Chain) certificate(v *view, seq uint64) (*chain.Certificate, error) {
	found, err := c.savedCertificate(v, seq)
	if found != nil && found.ByRestart() && c.Network().VerifyCertificate(found) != nil {
		return nil, nil // a later restart has replaced the one that it refers to
	}
	return found, err
}

func (c *Chain) savedCertificate(v *view, seq uint64) (*chain.Certificate, error) {
	switch {
	case seq > v.locked:
		return nil, nil
	case seq > v.first():
		return v.entry(seq).certificate, nil
	}
	return load[chain.Certificate](c.folder, store.Certificates, seq)
}

// anchor returns the headers from seq from to the first certificate at or after seq through.
// If through is provisional, the anchor is the first header alone.
func (c *Chain) anchor(v *view, from, through uint64) (chain.Anchor, error) {
	anchor := chain.Anchor{Headers: make([]chain.Header, 0, min(through-from, chain.PartialsPerBlock)+1)}
	for seq := from; anchor.Certificate == nil; seq++ {
		if seq > max(v.locked, through) {
			// The chain in this view ends with a snapshot, which brings no certificate of its own.
			return chain.Anchor{}, fmt.Errorf("a certificate for partial block %d is %w", through, ErrPruned)
		}
		header, err := c.header(v, seq)
		if err != nil {
			return chain.Anchor{}, err
		}
		anchor.Headers = append(anchor.Headers, *header)
		if through > v.locked {
			break
		}
		if seq >= through {
			if anchor.Certificate, err = c.certificate(v, seq); err != nil {
				return chain.Anchor{}, err
			}
		}
	}
	return anchor, nil
}

// anchorAtLevel returns the anchor that proves the level which a partial block has in the view.
func (c *Chain) anchorAtLevel(v *view, seq uint64) (_ chain.Anchor, err error) {
	through := seq
	if v.level(seq) == chain.Final {
		if through, err = c.seek(v, seq, func(h *chain.Header) bool { return h.Closes }); err != nil {
			return chain.Anchor{}, err
		}
	}
	return c.anchor(v, seq, through)
}

// seek returns the first seq from this one on whose header matches. One must be shown.
func (c *Chain) seek(v *view, seq uint64, match func(*chain.Header) bool) (uint64, error) {
	for ; ; seq++ {
		if header, err := c.header(v, seq); err != nil || match(header) {
			return seq, err
		}
	}
}

// StartBefore returns the seq at which the latest unbroken stretch of history begins that does so by a slot, or 0.
func (c *Chain) StartBefore(slot chain.Slot) uint64 {
	v := c.published.Load()
	for _, s := range slices.Backward(v.history) {
		if header, err := c.header(v, s.after); err == nil && header.Slot <= slot {
			return s.after
		}
	}
	return 0
}
