// Package verify replays a chain from its genesis, and trusts nothing else. It checks every
// signature of a payer, lane, proposer and voter, every link, every outcome and every root.
//
// It only reads its source. It shares the ledger with the nodes, but none of their consensus code.
package verify

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
)

// ErrFalse is wrapped by every error about the chain itself. Any other is the source's.
var ErrFalse = errors.New("the chain does not verify")

// A Source returns a final block with its receipts and sub-blocks. It is called concurrently.
type Source func(ctx context.Context, params api.BlockParams) (api.Block, error)

// A Summary says what has been checked.
type Summary struct {
	// Last closes the last block.
	Last         chain.Position `json:"last"`
	SubBlocks    int            `json:"sub_blocks"`
	Payments     int            `json:"payments"`
	Certificates int            `json:"certificates"`
	// StateRoots is less than the number of blocks, because a root is signed after its block.
	StateRoots int `json:"state_roots"`
	// Issued and Redeemed add up the receipts, modulo 2^64. Supply is the sum of the balances after the last block.
	Issued   chain.Amount `json:"issued"`
	Redeemed chain.Amount `json:"redeemed"`
	Supply   chain.Amount `json:"supply"`
}

// maxAhead bounds the blocks that are fetched and checked at once. Each may take tens of megabytes.
const maxAhead = 8

// Run checks blocks 1 to last. The network is the genesis with the proofs of its epochs, which Run holds against the blocks. After an error, the summary covers the blocks that were good.
func Run(ctx context.Context, g *genesis.Genesis, network *chain.Network, source Source, last uint64) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	var ahead sync.WaitGroup
	defer ahead.Wait()
	defer cancel()

	type result struct {
		block *block
		err   error
	}
	var results []chan result
	r := &replay{network: network, ledger: g.NewLedger(), parent: g.Network.Origin(), roots: map[uint64]chain.Hash{}}
	for number, fetched := uint64(1), uint64(0); number <= last; number++ {
		for len(results) < min(runtime.GOMAXPROCS(0), maxAhead) && fetched < last {
			fetched++
			next, done := fetched, make(chan result, 1)
			results = append(results, done)
			ahead.Go(func() {
				b, err := fetch(ctx, network, source, next)
				done <- result{b, err}
			})
		}
		next := <-results[0]
		if results = results[1:]; next.err == nil {
			next.err = falsehood(r.apply(next.block))
		}
		if err := errors.Join(next.err, ctx.Err()); err != nil {
			return r.summary, fmt.Errorf("block %d: %w", number, err)
		}
	}
	return r.summary, falsehood(r.checkTotal(g.Network.Supply))
}

// checkTotal holds the balances to the opening supply, plus what was issued, minus what was redeemed.
func (r *replay) checkTotal(opening chain.Amount) error {
	s := &r.summary
	if want := opening + s.Issued - s.Redeemed; r.ledger.Total() != want || r.ledger.Base().Governance().Supply != want {
		return fmt.Errorf("the balances add up to %v, but the genesis plus issued minus redeemed is %v", r.ledger.Total(), want)
	}
	return nil
}

func (s *Summary) countMoney(receipts []chain.Receipt) {
	for i := range receipts {
		switch r := &receipts[i]; {
		case r.Credits() && !r.Debits():
			s.Issued += r.Amount
		case r.Debits() && !r.Credits():
			s.Redeemed += r.Amount
		}
	}
}

func fetch(ctx context.Context, network *chain.Network, source Source, number uint64) (*block, error) {
	served, err := source(ctx, api.BlockParams{Number: number, Receipts: true, SubBlocks: true})
	if err != nil {
		return nil, err
	}
	b, err := authenticate(network, &served)
	return b, falsehood(err)
}

func falsehood(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFalse, err)
}

// A replay is the chain up to the end of some block.
type replay struct {
	network *chain.Network
	ledger  *ledger.Ledger
	parent  *chain.Partial
	// ancestors covers the partial blocks before the parent.
	ancestors chain.Accumulator
	// roots holds the state roots that no header has signed yet, by block.
	roots   map[uint64]chain.Hash
	summary Summary
}

func (r *replay) apply(b *block) error {
	layer, summary := r.ledger.Base(), r.summary
	for i := range b.partials {
		p := &b.partials[i]
		if err := r.checkPlace(&p.Whole); err != nil {
			return err
		}
		if err := r.checkEpoch(layer.Governance(), &p.Header); err != nil {
			return err
		}
		receipts := p.Unexecuted()
		layer = r.ledger.Execute(layer, r.network.CommitteeOf(p.Term.Epoch()), p.Slot, receipts, nil)
		if int(p.Count) != len(receipts) || p.Header.Receipts != chain.ReceiptsRoot(receipts) {
			return fmt.Errorf("executing partial block %d does not give its receipts root", p.Seq)
		}
		if !slices.EqualFunc(p.receipts, receipts, sameReceipt) {
			return fmt.Errorf("the receipts of partial block %d are not those of its payments", p.Seq)
		}
		summary.SubBlocks, summary.Payments = summary.SubBlocks+len(p.SubBlocks), summary.Payments+len(receipts)
		summary.countMoney(receipts)
		r.parent = new(p.Partial)
	}
	r.ledger.Finalize(layer)
	r.roots[r.parent.Block], _ = r.ledger.Root(r.parent.Hash)
	summary.Last, summary.StateRoots = r.parent.Position(), int(r.parent.StateBlock)
	summary.Certificates += b.certificates
	summary.Supply = layer.Governance().Supply
	r.summary = summary
	return nil
}

func sameReceipt(a, b chain.Receipt) bool {
	attachments := reflect.DeepEqual(a.Transfer, b.Transfer) && reflect.DeepEqual(a.Act, b.Act)
	a.Transfer, b.Transfer, a.Act, b.Act = nil, nil, nil, nil
	return attachments && a == b
}

// checkEpoch makes sure that no epoch outlasts the block that ends it, given the state after the header's parent.
func (r *replay) checkEpoch(state *chain.Governance, h *chain.Header) error {
	if epoch := r.parent.Term.Epoch(); r.parent.Closes && state.Ending(epoch) != nil && h.Term.Epoch() == epoch {
		return fmt.Errorf("partial block %d is after the end of epoch %d", h.Seq, epoch)
	}
	return nil
}

// checkPlace checks all that relates a partial block to those before it.
func (r *replay) checkPlace(w *chain.Whole) error {
	if err := w.Follows(&r.parent.Header); err != nil {
		return err
	}
	if r.ancestors = r.ancestors.With(r.parent.Hash); w.Ancestors != r.ancestors.Root() {
		return fmt.Errorf("partial block %d signs false ancestors", w.Seq)
	}
	if w.StateBlock > r.parent.StateBlock {
		if w.StateRoot != r.roots[w.StateBlock] {
			return fmt.Errorf("partial block %d signs a false state root for block %d", w.Seq, w.StateBlock)
		}
		delete(r.roots, w.StateBlock)
	}
	marks := make([]chain.Mark, r.network.CommitteeOf(w.Term.Epoch()).Size())
	copy(marks, r.parent.Marks)
	for _, sub := range w.SubBlocks {
		if !r.network.Admits(sub, w.Term.Epoch()) {
			return fmt.Errorf("partial block %d has a sub-block that is signed with a key of another epoch", w.Seq)
		}
		if sub.Mark.Compare(marks[sub.Lane]) <= 0 || sub.LastSlot < w.Slot {
			return fmt.Errorf("partial block %d has a sub-block of lane %d that is repeated, out of order or late", w.Seq, sub.Lane)
		}
		marks[sub.Lane] = sub.Mark
	}
	if !slices.Equal(marks, w.Marks) {
		return fmt.Errorf("the marks of partial block %d are not those of its sub-blocks", w.Seq)
	}
	return nil
}
