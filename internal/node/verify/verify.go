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
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

// ErrFalse is wrapped by every error about the chain itself. Any other is the source's.
var ErrFalse = errors.New("the chain does not verify")

// ErrOnlyReceipts is wrapped by the error about a block that could be checked with SkipBodies.
var ErrOnlyReceipts = errors.New("the source has only its receipts")

// A Source gives a chain. Nothing that it says is trusted.
type Source struct {
	// Network is the genesis with the proofs of its epochs, which are held against the blocks.
	Network *chain.Network
	// Final is the last block that is final.
	Final uint64
	// Block is called concurrently.
	Block func(ctx context.Context, params api.BlockParams) (api.Block, error)
	// Ledger, if set, returns the latest certified ledger from before a block, or nil if there is none.
	Ledger func(ctx context.Context, before uint64) (*replica.Past, error)
}

// A Summary says what has been checked.
type Summary struct {
	First uint64 `json:"first"`
	// ExecutedFrom is the block from which on the outcomes and state roots were computed again, which is at most First.
	// If it is 0, they have only a majority's word, and StateRoots and Supply are 0.
	ExecutedFrom uint64 `json:"executed_from"`
	// Bodies says that the signed sub-blocks were checked. Otherwise the payers' signatures have only a majority's word.
	Bodies bool `json:"bodies"`
	// LeftOut counts the final blocks after Last that were not checked, because an archive node had yet to fetch their sub-blocks.
	LeftOut uint64 `json:"left_out"`
	// Abandoned says that the folder knows of a later epoch, which leaves out some of its blocks.
	Abandoned bool `json:"abandoned,omitzero"`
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

// A Range is some blocks, and what to check of them.
type Range struct {
	// A First of 0 means the first of the chain, and a Last of 0 the last that is final.
	First, Last uint64
	// SkipBodies leaves out the signed sub-blocks, and SkipExecution all that takes the ledger.
	SkipBodies, SkipExecution bool
}

// within fills in the range's defaults, for a chain that is final up to a block.
func (r Range) within(final uint64) (Range, error) {
	if r.First, r.Last = max(r.First, 1), cmp.Or(r.Last, final); r.Last > final || r.First > max(r.Last, 1) {
		return r, fmt.Errorf("blocks %d to %d are no range of a chain that is final up to block %d", r.First, r.Last, final)
	}
	return r, nil
}

// CheckBase fails if the range is to the end of a chain whose successor keeps more than the source has locked.
func (r Range) CheckBase(locked, base chain.Position) error {
	if r.Last == 0 && locked.Seq < base.Seq {
		return fmt.Errorf("the chain's successor keeps it up to partial block %d (block %d), but this copy ends with partial block %d", base.Seq, base.Block, locked.Seq)
	}
	return nil
}

// Run checks a range of a chain. After an error, the summary covers the blocks that were good.
//
// Executing the range takes the ledger from just before it. Run gets there from the source's last ledger before the
// range, or else from the genesis, by executing the receipts in between. If the source lacks those, it checks all else.
func Run(ctx context.Context, g *genesis.Genesis, source Source, blocks Range) (Summary, error) {
	blocks, err := blocks.within(source.Final)
	if err != nil {
		return Summary{}, err
	} else if runs := source.Network.Protocol; runs > chain.LatestProtocol {
		return Summary{}, fmt.Errorf("%w: the chain runs version %d of the protocol, and this build implements only up to %d. Upgrade it", replica.ErrOutdated, runs, chain.LatestProtocol)
	}
	r := &replay{Source: source}
	if blocks.First == 1 {
		r.parent = g.Network.Origin()
	}
	if !blocks.SkipExecution {
		if err := r.reach(ctx, g, blocks.First); err != nil {
			return Summary{}, err
		}
	}
	r.summary = Summary{First: blocks.First, ExecutedFrom: r.summary.ExecutedFrom, Bodies: !blocks.SkipBodies}
	if r.ledger != nil {
		r.summary.Supply = r.ledger.Base().Governance().Supply
	}
	err = r.run(ctx, blocks.Last)
	return r.summary, err
}

// reach brings the replay to the end of the block before first, with its ledger, if the source has what that takes.
func (r *replay) reach(ctx context.Context, g *genesis.Genesis, first uint64) (err error) {
	var past *replica.Past
	if first > 1 && r.Ledger != nil {
		if past, err = r.Ledger(ctx, first); errors.Is(err, replica.ErrFalseSnapshot) {
			return falsehood(err)
		} else if err != nil {
			return err
		}
	}
	from := uint64(1)
	if past != nil {
		from = past.Closing.Block + 1
	}
	if past == nil {
		r.ledger, r.parent, r.roots = g.NewLedger(), g.Network.Origin(), map[uint64]chain.Hash{}
	} else {
		r.ledger, r.parent, r.ancestors, r.roots = past.Ledger, &chain.Partial{Header: past.Closing}, past.Ancestors, past.Roots
	}
	if r.summary = (Summary{First: from, ExecutedFrom: from}); from == first {
		return nil
	}
	if err := r.run(ctx, first-1); isPruned(err) {
		*r = replay{Source: r.Source}
	} else if err != nil {
		return fmt.Errorf("executing the receipts from block %d up to the range: %w", from, err)
	}
	return nil
}

// isPruned reports whether an error says that the source does not hold a block, or its sub-blocks.
func isPruned(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	return ok && answer.Code == api.CodePruned || errors.Is(err, replica.ErrPruned) || errors.Is(err, replica.ErrNoBodies)
}

// run checks the blocks from the summary's first to last. It fetches and authenticates them on all cores, which is nearly all of the work, and applies them in order.
func (r *replay) run(ctx context.Context, last uint64) error {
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
		r.ledger.Spread(parallel.For)
		r.head, opening = r.ledger.Base(), r.ledger.Total()
	}
	bodies := r.summary.Bodies
	for number, fetched := r.summary.First, r.summary.First-1; number <= last; number++ {
		for len(results) < runtime.GOMAXPROCS(0) && fetched < last {
			fetched++
			next, done := fetched, make(chan result, 1)
			results = append(results, done)
			ahead.Go(func() {
				b, err := r.fetch(ctx, next, bodies)
				done <- result{b, err}
			})
		}
		next := <-results[0]
		if results = results[1:]; next.err == nil {
			next.err = falsehood(r.apply(next.block))
		}
		if err := errors.Join(next.err, ctx.Err()); err != nil {
			return fmt.Errorf("block %d: %w", number, err)
		}
	}
	r.settle(r.parent)
	return falsehood(r.checkTotal(opening))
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
		for posting := range receipts[i].Postings() {
			if posting.Type == chain.Issued {
				s.Issued += posting.Amount
			}
			if posting.Type == chain.Redeemed {
				s.Redeemed += posting.Amount
			}
		}
	}
}

func (s *Source) fetch(ctx context.Context, number uint64, bodies bool) (*block, error) {
	served, err := s.Block(ctx, api.BlockParams{Number: number, Receipts: true, SubBlocks: bodies})
	if bodies && isPruned(err) {
		if _, headers := s.Block(ctx, api.BlockParams{Number: number}); headers == nil {
			err = fmt.Errorf("%w: %w", ErrOnlyReceipts, err)
		}
	}
	if err != nil {
		return nil, err
	}
	b, err := authenticate(s.Network, &served, bodies)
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
	Source
	// parent is nil before a first block whose parent is unknown. Its Marks are nil if only they are.
	parent  *chain.Partial
	summary Summary
	// resumesAt is the least slot of a block that begins with or after the latest blank partial block.
	resumesAt chain.Slot

	// The rest is unset without the ledger from before the first block.
	ledger *ledger.Ledger
	homes  *slicing.Directory
	// head is the layer that closes the last block. It is merged while the next executes, which holds executing.
	head      *ledger.Layer
	executing sync.Mutex
	// ancestors covers the partial blocks before the parent.
	ancestors chain.Accumulator
	// roots holds the state roots that no header has signed yet, by block.
	roots map[uint64]chain.Hash
}

func (r *replay) apply(b *block) (err error) {
	summary, signed, head := r.summary, r.parent, r.head
	parallel.For(2, func(job int) {
		if job == 0 {
			head, err = r.applyPartials(b, &summary)
		} else {
			r.settle(signed)
		}
	})
	if head != nil {
		err = r.checkRoots(b, signed, &summary)
		r.head, summary.Supply = head, head.Governance().Supply
	}
	if err == nil {
		summary.Last, summary.Certificates = r.parent.Position(), summary.Certificates+b.certificates
		r.summary = summary
	}
	return err
}

// applyPartials checks all but the state roots. It returns the last layer, or nil after an error or without a ledger.
func (r *replay) applyPartials(b *block, summary *Summary) (layer *ledger.Layer, err error) {
	layer = r.head
	for i := range b.partials {
		p := &b.partials[i]
		if err := r.checkPlace(&p.Whole); err != nil {
			return nil, err
		}
		if layer != nil {
			if layer, err = r.execute(layer, p); err != nil {
				return nil, err
			}
		}
		summary.SubBlocks, summary.Payments = summary.SubBlocks+len(p.SubBlocks), summary.Payments+len(p.receipts)
		summary.countMoney(p.receipts)
		r.parent = new(p.Partial)
	}
	return layer, nil
}

// settle merges the head, which has this header, and computes its root. The next block may execute meanwhile.
func (r *replay) settle(closing *chain.Partial) {
	if r.head == nil || r.head == r.ledger.Base() {
		return
	}
	for done := false; !done; {
		done = r.ledger.Merge(r.head, &r.executing)
	}
	r.ledger.Close()
	r.ledger.Forget()
	r.roots[closing.Block], _ = r.ledger.Root(closing.Hash)
}

// checkRoots checks those that a block signs, once the blocks before it are settled.
func (r *replay) checkRoots(b *block, parent *chain.Partial, summary *Summary) error {
	for i := range b.partials {
		p := &b.partials[i]
		if p.StateBlock > parent.StateBlock {
			if p.StateRoot != r.roots[p.StateBlock] {
				return fmt.Errorf("partial block %d signs a false state root for block %d", p.Seq, p.StateBlock)
			}
			if delete(r.roots, p.StateBlock); p.StateBlock >= summary.First {
				summary.StateRoots++
			}
		}
		parent = &p.Partial
	}
	return nil
}

// execute checks all that takes the state after a partial block's parent.
func (r *replay) execute(parent *ledger.Layer, p *partial) (*ledger.Layer, error) {
	if r.ancestors = r.ancestors.With(r.parent.Hash); p.Ancestors != r.ancestors.Root() {
		return nil, fmt.Errorf("partial block %d signs false ancestors", p.Seq)
	}
	if err := r.checkEpoch(parent.Governance(), &p.Header); err != nil {
		return nil, err
	}
	r.executing.Lock()
	defer r.executing.Unlock()
	committee := r.Network.CommitteeOf(p.Term.Epoch())
	if err := p.CheckCommitments(p.receipts, committee.Version()); err != nil {
		return nil, err
	}
	layer, err := r.ledger.After(chain.Past{Ancestors: r.ancestors, Parent: r.Network.Parent}).Verify(parent, committee, p.Slot, p.receipts, nil)
	if err != nil {
		return nil, fmt.Errorf("executing partial block %d does not give its receipts root: %w", p.Seq, err)
	}
	if committee.Version().Rules().Slices {
		return layer, r.checkSlices(p)
	}
	return layer, nil
}

func (r *replay) checkSlices(p *partial) error {
	if r.homes == nil { // No account has moved since the ledger's base, or there would be a directory.
		r.homes = slicing.NewDirectory(r.parent.Seq, r.ledger.Homes, parallel.For)
	}
	var extension chain.Hash
	if extension, r.homes = r.homes.Commit(p.Seq, p.receipts, parallel.For); extension != p.Extension {
		return fmt.Errorf("partial block %d signs false slices", p.Seq)
	}
	return nil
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
	marks := make([]chain.Mark, r.Network.CommitteeOf(w.Term.Epoch()).Size())
	if r.parent == nil && w.Part != 1 {
		return errors.New("it is not one whole block")
	}
	if r.parent != nil {
		if err := w.Follows(&r.parent.Header); err != nil {
			return err
		}
		if !w.IsBlank(len(marks)) {
			copy(marks, r.parent.Marks)
		} else if slices.ContainsFunc(r.parent.Marks, func(m chain.Mark) bool { return m != chain.Mark{} }) {
			r.resumesAt = r.parent.EarliestAfterBlank()
		}
		if w.Slot < r.resumesAt && (w.Part == 1 || !w.Closes) {
			return fmt.Errorf("partial block %d has marks that were zeroed without a halt", w.Seq)
		}
	}
	for _, sub := range w.SubBlocks {
		if !r.Network.Admits(sub, w.Term.Epoch()) {
			return fmt.Errorf("partial block %d has a sub-block that is signed with a key of another epoch", w.Seq)
		}
		if sub.Mark.Compare(marks[sub.Lane]) <= 0 || sub.LastSlot < w.Slot {
			return fmt.Errorf("partial block %d has a sub-block of lane %d that is repeated, out of order or late", w.Seq, sub.Lane)
		}
		marks[sub.Lane] = sub.Mark
	}
	if r.parent != nil && r.parent.Marks != nil && r.summary.Bodies && !slices.Equal(marks, w.Marks) {
		return fmt.Errorf("the marks of partial block %d are not those of its sub-blocks", w.Seq)
	}
	return nil
}
