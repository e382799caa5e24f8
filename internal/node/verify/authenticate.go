package verify

import (
	"errors"
	"fmt"
	"reflect"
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

func authenticate(network *chain.Network, served *api.Block) (*block, error) {
	if err := checkFinal(network, served); err != nil {
		return nil, err
	}
	b, batch := new(block), new(chain.Batch)
	for i := range served.Partials {
		p := &served.Partials[i]
		if p.Header.Closes != (i == len(served.Partials)-1) {
			return nil, errors.New("it is not one whole block")
		}
		whole, err := checkWhole(network, batch, p)
		if err == nil {
			err = checkReceipts(&whole, p.Receipts)
		}
		if err == nil && p.Certificate != nil {
			anchor := chain.Anchor{Headers: []chain.Header{p.Header}, Certificate: p.Certificate}
			_, err = anchor.Verify(network)
			b.certificates++
		}
		if err != nil {
			return nil, fmt.Errorf("partial block %d: %w", p.Header.Seq, err)
		}
		b.partials = append(b.partials, partial{whole, p.Receipts})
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

func checkWhole(network *chain.Network, batch *chain.Batch, p *api.Partial) (whole chain.Whole, err error) {
	if err := network.VerifyHeader(&p.Header); err != nil {
		return whole, err
	}
	whole.Header, whole.Marks = p.Header, p.Marks
	for _, encoded := range p.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		if err != nil {
			return whole, err
		}
		if sub.Chain != network.ID {
			return whole, errors.New("a sub-block is for another chain")
		}
		whole.SubBlocks, whole.Refs = append(whole.SubBlocks, sub), append(whole.Refs, sub.Ref())
	}
	if whole.ContentsHash() != whole.Contents {
		return whole, errors.New("its sub-blocks are not those of its header")
	}
	if _, bad := lane.VerifySubBlocks(network, batch, whole.SubBlocks); len(bad) > 0 {
		return whole, fmt.Errorf("%w in a sub-block of lane %d", chain.ErrSignature, bad[0].Lane)
	}
	return whole, nil
}

func checkReceipts(whole *chain.Whole, served []chain.Receipt) error {
	if int(whole.Count) != len(served) || !slices.EqualFunc(served, whole.Unexecuted(), samePayment) || chain.ReceiptsRoot(served) != whole.Receipts {
		return errors.New("the receipts are not those of its payments, or do not give its receipts root")
	}
	return nil
}

// samePayment compares all but the outcomes.
func samePayment(a, b chain.Receipt) bool {
	attachments := a.Transfer == b.Transfer && a.Act == b.Act || reflect.DeepEqual(a.Transfer, b.Transfer) && reflect.DeepEqual(a.Act, b.Act)
	a.Transfer, b.Transfer, a.Act, b.Act, a.Outcome = nil, nil, nil, nil, b.Outcome
	return attachments && a == b
}
