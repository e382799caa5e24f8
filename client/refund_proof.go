package client

import (
	"context"
	"fmt"
	"math/bits"

	"kestrel/api"
	"kestrel/chain"
)

// peakMargin is how many partial blocks a refund may take before its proof's peak merges into another. It is then declined, and made again.
const peakMargin = 8

// A paymentProver shows the ledger that a payment was paid.
type paymentProver struct {
	// proven is the payment's receipt, once a node has proven it.
	proven Receipt
	// ancestors is how many there were when the latest proof was made, or 0 if that is of an ended chain.
	ancestors uint64
}

// lastsUntil reports whether the latest proof still holds in the partial block with this seq.
func (p *paymentProver) lastsUntil(seq uint64) bool {
	own := p.proven.Proof.Headers[0].Seq
	return p.ancestors == 0 || bits.Len64(own^p.ancestors) == bits.Len64(own^seq)
}

// prove also puts the proven receipt in the place of the index's. It fails with errRefundAgain while no proof would last, as for a payment of the last seconds.
func (p *paymentProver) prove(ctx context.Context, r *refundable, original *chain.Receipt) (_ *chain.PaidProof, err error) {
	if p.proven.Proof == nil {
		if p.proven, err = r.client.confirm(ctx, &r.original, chain.Locked); neverExecutes(err) {
			return nil, fmt.Errorf("%w: the index lists the payment %s otherwise than the chain does", chain.ErrProof, r.id)
		} else if err != nil {
			return nil, err
		}
	}
	*original = p.proven.Receipt.Receipt
	if parent := r.client.parents.of(p.proven.ChainID); parent != nil {
		return p.underBase(ctx, parent)
	}
	return p.underPeak(ctx, r.client.nodes)
}

func (p *paymentProver) underBase(ctx context.Context, parent *Parent) (*chain.PaidProof, error) {
	seq := p.proven.Proof.Headers[0].Seq
	if seq == parent.Base.Seq {
		return chain.PaidUnderRoot(p.proven.Proof, new(chain.Ancestor), 1), nil
	}
	kept, err := parent.pathOf(ctx, seq)
	if err != nil {
		return nil, err
	}
	return chain.PaidUnderRoot(p.proven.Proof, kept, parent.Base.Seq), nil
}

func (p *paymentProver) underPeak(ctx context.Context, nodes *pool) (proof *chain.PaidProof, err error) {
	own := &p.proven.Proof.Headers[0]
	err = nodes.read(ctx, func(l *link) error {
		var latest, answer api.Epochs
		question := api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol}
		if err := nodes.call(ctx, l, 0, api.MethodEpochs, question, &latest); err != nil {
			return err
		}
		if latest.Lock == nil || latest.AsOf.Stale {
			return ErrStale
		} else if _, err := latest.Lock.Verify(nodes.known.network()); err != nil {
			return err
		}
		top := &latest.Lock.Headers[0]
		if p.ancestors = top.Seq; top.Seq <= own.Seq || !p.lastsUntil(top.Seq+peakMargin) {
			return nil
		}
		question.Kept, question.KeptIn = own.Seq, top.Seq
		switch err := nodes.followUp(ctx, l, briefly, api.MethodEpochs, question, &answer); {
		case err != nil || answer.KeptLater:
			return err
		case answer.Kept == nil:
			return api.Errorf(api.CodePruned, "the node has no path from partial block %d to the present", own.Seq)
		case answer.Kept.Seq != own.Seq || answer.Kept.Hash != own.Hash || !answer.Kept.Of(top):
			return fmt.Errorf("%w: the path does not lead from partial block %d to the present", chain.ErrProof, own.Seq)
		}
		proof = chain.PaidUnderPeak(p.proven.Proof, answer.Kept, top.Seq)
		return nil
	})
	if err == nil && proof == nil {
		err = errRefundAgain
	}
	return proof, err
}
