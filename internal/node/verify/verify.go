// Package verify replays a chain, or a range of its blocks, and trusts nothing but its genesis. It checks every
// signature of a payer, lane, proposer and voter, every link, every outcome and every root.
//
// It only reads its source. It shares the ledger with the nodes, but none of their consensus code.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
)

// ErrFalse is wrapped by every error about the chain itself. Any other is the source's.
var ErrFalse = errors.New("the chain does not verify")

// A Source returns a final block with its receipts and sub-blocks. It is called concurrently.
type Source func(ctx context.Context, params api.BlockParams) (api.Block, error)

// A Summary says what has been checked.
type Summary struct {
	// First is the first block. Executed says that the outcomes and state roots were computed again, which takes
	// the ledger from before it. Otherwise they have only a majority's word, and StateRoots and Supply are 0.
	First    uint64 `json:"first"`
	Executed bool   `json:"executed"`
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

// A Range is some blocks. A First of 0 means the first of the chain, and a Last of 0 the last that is final.
type Range struct{ First, Last uint64 }

// within fills in the range's defaults, for a chain that is final up to a block.
func (r Range) within(final uint64) (Range, error) {
	if r.First, r.Last = max(r.First, 1), cmp.Or(r.Last, final); r.Last > final || r.First > max(r.Last, 1) {
		return r, fmt.Errorf("blocks %d to %d are no range of a chain that is final up to block %d", r.First, r.Last, final)
	}
	return r, nil
}

// Run checks a range of a chain that is final up to a block. The network is the genesis with the proofs of its epochs,
// which Run holds against the blocks. After an error, the summary covers the blocks that were good.
//
// Outcomes and state roots are checked only if the range begins with block 1.
func Run(ctx context.Context, g *genesis.Genesis, network *chain.Network, source Source, final uint64, blocks Range) (Summary, error) {
	blocks, err := blocks.within(final)
	if err != nil {
		return Summary{}, err
	}
	r := &replay{network: network, summary: Summary{First: blocks.First}}
	if blocks.First == 1 {
		r.startFrom(&replica.Past{Ledger: g.NewLedger(), Closing: g.Network.Origin().Header, Roots: map[uint64]chain.Hash{}})
		r.parent = g.Network.Origin()
	}
	return r.run(ctx, source, blocks.Last)
}

// startFrom makes a replay begin after a block whose ledger is known.
func (r *replay) startFrom(past *replica.Past) {
	r.ledger, r.parent, r.ancestors, r.roots = past.Ledger, &chain.Partial{Header: past.Closing}, past.Ancestors, past.Roots
	r.summary = Summary{First: past.Closing.Block + 1, Executed: true, Supply: past.Ledger.Base().Governance().Supply}
}

// run fetches and authenticates a block on each core, which is nearly all of the work, and applies them in order.
func (r *replay) run(ctx context.Context, source Source, last uint64) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	var ahead sync.WaitGroup
	defer ahead.Wait()
	defer cancel()

	type result struct {
		block *block
		err   error
	}
	var results []chan result
	var opening chain.Amount
	if r.ledger != nil {
		opening = r.ledger.Total()
	}
	for number, fetched := r.summary.First, r.summary.First-1; number <= last; number++ {
		for len(results) < runtime.GOMAXPROCS(0) && fetched < last {
			fetched++
			next, done := fetched, make(chan result, 1)
			results = append(results, done)
			ahead.Go(func() {
				b, err := fetch(ctx, r.network, source, next)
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
	return r.summary, falsehood(r.checkTotal(opening))
}

// checkTotal holds the balances to the opening supply, plus what was issued, minus what was redeemed.
func (r *replay) checkTotal(opening chain.Amount) error {
	s := &r.summary
	if r.ledger == nil {
		return nil
	}
	if want := opening + s.Issued - s.Redeemed; r.ledger.Total() != want || r.ledger.Base().Governance().Supply != want {
		return fmt.Errorf("the balances add up to %v, but those at the start plus issued minus redeemed is %v", r.ledger.Total(), want)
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
	if err == nil && b.partials[0].Block != number {
		err = fmt.Errorf("%w: the source gave block %d, which has another parent", chain.ErrLink, b.partials[0].Block)
	}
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
	// parent is nil before a first block whose parent is unknown. Its Marks are nil if only they are.
	parent  *chain.Partial
	summary Summary

	// The rest is unset without the ledger from before the first block.
	ledger *ledger.Ledger
	// ancestors covers the partial blocks before the parent.
	ancestors chain.Accumulator
	// roots holds the state roots that no header has signed yet, by block.
	roots map[uint64]chain.Hash
}

func (r *replay) apply(b *block) (err error) {
	var layer *ledger.Layer
	if r.ledger != nil {
		layer = r.ledger.Base()
	}
	summary := r.summary
	for i := range b.partials {
		p := &b.partials[i]
		if err := r.checkPlace(&p.Whole); err != nil {
			return err
		}
		if layer != nil {
			if layer, err = r.execute(layer, p, &summary); err != nil {
				return err
			}
		}
		summary.SubBlocks, summary.Payments = summary.SubBlocks+len(p.SubBlocks), summary.Payments+len(p.receipts)
		summary.countMoney(p.receipts)
		r.parent = new(p.Partial)
	}
	if layer != nil {
		r.ledger.Finalize(layer)
		r.ledger.HashSideBySide(runtime.GOMAXPROCS(0), sideBySide)
		r.roots[r.parent.Block], _ = r.ledger.Root(r.parent.Hash)
		summary.Supply = layer.Governance().Supply
	}
	summary.Last, summary.Certificates = r.parent.Position(), summary.Certificates+b.certificates
	r.summary = summary
	return nil
}

func sideBySide(n int, call func(i int)) {
	var calls sync.WaitGroup
	for i := range n {
		calls.Go(func() { call(i) })
	}
	calls.Wait()
}

// execute checks all that takes the state after a partial block's parent.
func (r *replay) execute(parent *ledger.Layer, p *partial, summary *Summary) (*ledger.Layer, error) {
	if r.ancestors = r.ancestors.With(r.parent.Hash); p.Ancestors != r.ancestors.Root() {
		return nil, fmt.Errorf("partial block %d signs false ancestors", p.Seq)
	}
	if p.StateBlock > r.parent.StateBlock {
		if p.StateRoot != r.roots[p.StateBlock] {
			return nil, fmt.Errorf("partial block %d signs a false state root for block %d", p.Seq, p.StateBlock)
		}
		if delete(r.roots, p.StateBlock); p.StateBlock >= summary.First {
			summary.StateRoots++
		}
	}
	if err := r.checkEpoch(parent.Governance(), &p.Header); err != nil {
		return nil, err
	}
	layer, err := r.ledger.Verify(parent, r.network.CommitteeOf(p.Term.Epoch()), p.Slot, p.receipts, nil)
	if err != nil {
		return nil, fmt.Errorf("executing partial block %d does not give its receipts root: %w", p.Seq, err)
	}
	return layer, nil
}

// checkEpoch makes sure that no epoch outlasts the block that ends it, given the state after the header's parent.
func (r *replay) checkEpoch(state *chain.Governance, h *chain.Header) error {
	if epoch := r.parent.Term.Epoch(); r.parent.Closes && state.Ending(epoch) != nil && h.Term.Epoch() == epoch {
		return fmt.Errorf("partial block %d is after the end of epoch %d", h.Seq, epoch)
	}
	return nil
}

// checkPlace checks how a partial block follows its parent, as far as that is known.
func (r *replay) checkPlace(w *chain.Whole) error {
	marks := make([]chain.Mark, r.network.CommitteeOf(w.Term.Epoch()).Size())
	if r.parent == nil && w.Part != 1 {
		return errors.New("it is not one whole block")
	}
	if r.parent != nil {
		if err := w.Follows(&r.parent.Header); err != nil {
			return err
		}
		copy(marks, r.parent.Marks)
	}
	for _, sub := range w.SubBlocks {
		if !r.network.Admits(sub, w.Term.Epoch()) {
			return fmt.Errorf("partial block %d has a sub-block that is signed with a key of another epoch", w.Seq)
		}
		if sub.Mark.Compare(marks[sub.Lane]) <= 0 || sub.LastSlot < w.Slot {
			return fmt.Errorf("partial block %d has a sub-block of lane %d that is repeated, out of order or late", w.Seq, sub.Lane)
		}
		marks[sub.Lane] = sub.Mark
	}
	if r.parent != nil && r.parent.Marks != nil && !slices.Equal(marks, w.Marks) {
		return fmt.Errorf("the marks of partial block %d are not those of its sub-blocks", w.Seq)
	}
	return nil
}
