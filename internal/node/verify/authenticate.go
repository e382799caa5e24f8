package verify

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

// A block has passed every check that needs no other block.
type block struct {
	partials     []partial
	certificates int
}

type partial struct {
	chain.Whole
	// receipts are those of the sub-blocks' payments, with the outcomes that the header signs.
	receipts []chain.Receipt
}

// authenticate without bodies leaves each partial block's Whole with only its header.
func authenticate(network *chain.Network, served *api.Block, bodies bool) (*block, error) {
	if err := checkFinal(network, served); err != nil {
		return nil, err
	}
	b, batch := new(block), new(chain.Batch)
	for i := range served.Partials {
		p := &served.Partials[i]
		if p.Header.Closes != (i == len(served.Partials)-1) {
			return nil, errors.New("it is not one whole block")
		}
		whole, err := chain.Whole{Partial: chain.Partial{Header: p.Header}}, network.VerifyHeader(&p.Header)
		if err == nil && bodies {
			err = addBodies(network, batch, &whole, p)
		}
		if err == nil {
			err = checkReceipts(network, &whole, p.Receipts, bodies)
		}
		if err == nil && p.Certificate != nil {
			anchor := chain.Anchor{Headers: []chain.Header{p.Header}, Certificate: p.Certificate}
			_, err = anchor.Verify(network)
			b.certificates++
		}
		if err != nil {
			return nil, fmt.Errorf("partial block %d: %w", p.Header.Seq, err)
		}
		b.partials = append(b.partials, partial{Whole: whole, receipts: p.Receipts})
	}
	return b, nil
}

func checkFinal(network *chain.Network, served *api.Block) error {
	if len(served.Partials) == 0 || served.Anchor == nil {
		return errors.New("nothing shows that it is final")
	}
	level, err := served.Anchor.Verify(network)
	if err == nil && (level != chain.Final || served.Anchor.Headers[0].Hash != served.Partials[len(served.Partials)-1].Header.Hash) {
		return errors.New("its anchor does not make it final")
	}
	return err
}

func addBodies(network *chain.Network, batch *chain.Batch, whole *chain.Whole, p *api.Partial) error {
	whole.Marks = p.Marks
	for _, encoded := range p.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		if err != nil {
			return err
		}
		if sub.Chain != network.ID {
			return errors.New("a sub-block is for another chain")
		}
		whole.SubBlocks, whole.Refs = append(whole.SubBlocks, sub), append(whole.Refs, sub.Ref())
	}
	if !whole.HasLists(&whole.Partial) {
		return errors.New("its sub-blocks are not those of its header")
	}
	if _, bad := lane.VerifySubBlocks(network, batch, whole.SubBlocks); len(bad) > 0 {
		return fmt.Errorf("%w in a sub-block of lane %d", chain.ErrSignature, bad[0].Lane)
	}
	return nil
}

func checkReceipts(network *chain.Network, whole *chain.Whole, served []chain.Receipt, bodies bool) error {
	described := bodies && slices.EqualFunc(served, whole.Unexecuted(), samePayment) ||
		!bodies && !slices.ContainsFunc(served, func(r chain.Receipt) bool { return !r.Consistent(network.ID) })
	if int(whole.Count) != len(served) || !described || chain.ReceiptsRoot(served) != whole.Receipts {
		return errors.New("the receipts are not those of its payments, or do not give its receipts root")
	}
	return nil
}

func samePayment(a, b chain.Receipt) bool { return a.SamePayment(&b) }
