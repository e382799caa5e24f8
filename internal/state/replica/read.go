package replica

import (
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// Frame returns a partial block of the shown chain, which the caller must not change.
// It fails with ErrNotFound above that chain, and with ErrPruned outside the history.
func (r *Reader) Frame(seq uint64) (*chain.Frame, error) { return r.frame(r.published.Load(), seq) }

// Header is like Frame, but also has the header just before the history's first frame.
func (r *Reader) Header(seq uint64) (*chain.Header, error) { return r.header(r.published.Load(), seq) }

// Certificate returns the certificate that names this very partial block, if the replica has one.
func (r *Reader) Certificate(seq uint64) *chain.Certificate {
	// A failure of the store stops the node by way of Store.Err.
	certificate, _ := r.certificate(r.published.Load(), seq)
	return certificate
}

// LatestLock returns the latest locked header with the certificate that names it, or nil if the replica has none.
func (r *Reader) LatestLock() *chain.Anchor {
	if anchor := r.published.Load().lockAnchor; len(anchor.Headers) == 1 {
		return &anchor
	}
	return nil
}

func (r *Reader) frame(v *view, seq uint64) (*chain.Frame, error) {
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
func (r *Reader) storedHeader(v *view, seq uint64) (*chain.Header, error) {
	if seq <= v.history[0].after || slices.ContainsFunc(v.history, func(s span) bool { return s.after == seq }) {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return r.header(v, seq)
}

func (r *Reader) header(v *view, seq uint64) (*chain.Header, error) {
	switch {
	case seq >= v.first() && seq <= v.shown:
		return &v.entry(seq).Header, nil
	case seq == 0:
		return &r.genesis.Network.Origin().Header, nil
	case seq > v.shown:
		return nil, fmt.Errorf("partial block %d: %w", seq, ErrNotFound)
	}
	// A final partial block's row can be missing only if it was pruned or never held.
	header, err := load[chain.Header](r, store.Headers, seq)
	if header == nil && err == nil {
		return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
	}
	return header, err
}

func (r *Reader) certificate(v *view, seq uint64) (*chain.Certificate, error) {
	c, err := r.savedCertificate(v, seq)
	if c != nil && c.ByRestart() && r.Network().VerifyCertificate(c) != nil {
		return nil, nil // a later restart has replaced the one that it refers to
	}
	return c, err
}

func (r *Reader) savedCertificate(v *view, seq uint64) (*chain.Certificate, error) {
	switch {
	case seq > v.locked:
		return nil, nil
	case seq > v.first():
		return v.entry(seq).certificate, nil
	}
	return load[chain.Certificate](r, store.Certificates, seq)
}

// anchor returns the headers from seq from to the first certificate at or after seq through.
// If through is provisional, the anchor is the first header alone.
func (r *Reader) anchor(v *view, from, through uint64) (chain.Anchor, error) {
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
func (r *Reader) seek(v *view, seq uint64, match func(*chain.Header) bool) (uint64, error) {
	for ; ; seq++ {
		if header, err := r.header(v, seq); err != nil || match(header) {
			return seq, err
		}
	}
}

// load decodes a row, or returns nil if there is none.
func load[T any, P interface {
	*T
	Read(*chain.Decoder)
}](r *Reader, table store.Table, n uint64) (*T, error) {
	row, err := r.store.Get(table, n)
	if row == nil {
		return nil, err
	}
	value, err := chain.Decode[T, P](row)
	return value, r.damaged(err)
}

// damaged turns an error about stored bytes into a failure of the store, which stops the node.
func (r *Reader) damaged(err error) error {
	if err == nil {
		return nil
	}
	return r.store.Fail(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
}
