package client

import (
	"context"
	"errors"
	"iter"

	"kestrel/api"
	"kestrel/chain"
)

// Progress is one step of a tracked purchase: a receipt at a higher level, or a revocation.
type Progress struct {
	// Receipt is the one that stands. It is empty in a revocation.
	Receipt
	// Revoked is the receipt that has been taken back, if this step is a revocation.
	Revoked *Receipt `json:"revoked,omitempty"`
}

// Track is Pay for a till that shows progress. It yields a receipt at each higher level
// that it sees, and ends after a final one or with one of Pay's errors. It speaks only of this purchase: see [Client.ResolveAttempt].
//
// If a provisional receipt is taken back, Track yields a revocation as soon as a node reports it, and
// before anything that contradicts that receipt. The till must then stop showing the purchase as
// paid. Track goes on paying, so what follows is a new receipt at any level, or an error.
func (c *Client) Track(ctx context.Context, key Signer, purchase Purchase) iter.Seq2[Progress, error] {
	return c.TrackTo(ctx, key, purchase, chain.Final)
}

// TrackTo is [Client.Track], but ends after a receipt at the level or higher, as [Client.Pay] does.
func (c *Client) TrackTo(ctx context.Context, key Signer, purchase Purchase, level chain.Level) iter.Seq2[Progress, error] {
	return func(tell func(Progress, error) bool) {
		yield := func(step Progress, err error) bool { return tell(step, ofAttempt(purchase.Purchase, err)) }
		if err := purchase.CheckSaved(); err != nil {
			yield(Progress{}, &UndecidedError{ID: purchase.SavedID, Cause: err})
			return
		}
		if parent := c.parents.of(purchase.ChainID); parent != nil {
			receipt, err := c.nodes.raise(ctx, purchase.ID(), level)(parent.receiptOf(ctx, purchase))
			yield(Progress{Receipt: receipt}, err)
			return
		}
		if err := c.refuseRefund(ctx, &purchase); err != nil {
			yield(Progress{}, err)
			return
		}
		c.paying(key, purchase).track(ctx, level, yield)
	}
}

func (p *pursuit) track(ctx context.Context, last chain.Level, yield func(Progress, error) bool) {
	if err := checkLevel(last); err != nil {
		yield(Progress{}, &UndecidedError{ID: p.id, Cause: err})
		return
	}
	p.sealed = last == chain.Sealed
	for level := chain.Provisional; level <= last; {
		receipt, err := p.reach(ctx, level)
		progress := Progress{Receipt: receipt}
		if errors.Is(err, errRevoked) {
			progress.Revoked, err = p.yielded, nil
		}
		if p.shown, p.yielded = nil, nil; receipt.Level != 0 {
			p.yielded = &receipt
		}
		if receipt.Level == chain.Provisional {
			p.shown = &shownReceipt{in: receipt.Proof.Headers[0].Hash, cursor: p.cursor}
		}
		if !yield(progress, err) || err != nil {
			return
		}
		level = receipt.Level + 1
	}
}

// ErrInDoubt matches every [EndedError]. A receipt that Track has yielded may or may not stand, even if it was locked.
// Show the purchase as neither paid nor unpaid, and pay that same purchase again in the successor to find out.
var ErrInDoubt = errors.New("the receipt may or may not stand")

var errRevoked = errors.New("the receipt on show was revoked")

// A shownReceipt is a provisional receipt that Track has yielded, and may have to take back.
type shownReceipt struct {
	// in is the hash of its partial block, and cursor what a node needs to tell whether that still stands.
	in     chain.Hash
	cursor api.Cursor
}

// revokedBy reports whether an answer takes the receipt back. A node says so itself, unless it has pruned
// the history that the cursor refers to. An answer that merely lacks the receipt may be from a node that is behind.
func (s *shownReceipt) revokedBy(answer *api.Payment) bool {
	if answer.Revoked || answer.State == api.StateExpired {
		return true
	}
	proof := answer.Proof
	return answer.State.Level() >= chain.Locked && proof != nil && len(proof.Headers) > 0 && proof.Headers[0].Hash != s.in
}
