package verify

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const longChain, paymentsPerBlock = 120, 100

// growLong makes a chain with payments enough for several ledgers to be kept. The validators sign block 90 as edit leaves it.
func growLong(options replica.Options, edit func(*chain.Whole)) (*chaintest.Network, *chaintest.Node) {
	network := chaintest.NewNetwork(1, 2, 1000)
	options.CheckpointEvery = 4
	node := network.NewNode(options)
	for block := 1; block <= longChain; block++ {
		purchases := make([]chain.Purchase, paymentsPerBlock)
		for i := range purchases {
			purchases[i] = network.Purchase(i%2, 1-i%2, 1)
		}
		var now func(*chain.Whole)
		if block == 90 {
			now = edit
		}
		node.LockAt(node.Seal(true, now, network.Signed(purchases...)...).Seq)
		network.Slot += 200 // The purchases expire, which keeps the ledger small.
		if block%4 == 3 {
			node.LockAt(node.Seal(true, nil).Seq)
			block++
		}
	}
	return network, node
}

// sourceOf gives a node's blocks, and no ledger.
func sourceOf(node *chaintest.Node) Source {
	return Source{
		Network: node.Network(), Final: node.Final().Header.Block,
		Block: func(_ context.Context, params api.BlockParams) (api.Block, error) { return node.Block(params) },
	}
}

func TestARangeIsExecutedFromTheLastLedgerBeforeIt(t *testing.T) {
	network, node := growLong(replica.Options{KeepLedgers: true}, nil)
	expect := func() (first uint64) {
		t.Helper()
		s, err := Replica(t.Context(), network.Genesis, node.Reader, Range{First: 85, Last: 100})
		if err != nil || s.ExecutedFrom <= 1 || s.First != 85 || s.Last.Block != 100 || s.StateRoots != 100-85 || s.Supply != 2*chaintest.Funds {
			t.Fatalf("got %+v and %v", s, err)
		}
		return s.ExecutedFrom
	}
	first := expect()
	// A crash can leave a kept ledger without its last row.
	_, head, _ := node.Store.BoundsUpTo(store.Ledgers, first<<20)
	node.Store.Delete(store.Ledgers, head)
	node.Store.Commit()
	if earlier := expect(); earlier >= first {
		t.Errorf("without the ledger before block %d, it began at block %d", first, earlier)
	}
}

func TestARangeIsReachedThroughReceiptsOrSaysThatItWasNotExecuted(t *testing.T) {
	for name, test := range map[string]struct {
		replica.Options
		executed bool
	}{
		"no ledger is kept":                {executed: true},
		"the sub-blocks after it are gone": {replica.Options{KeepLedgers: true, RetainBodies: 35}, true},
		"the receipts after it are gone":   {replica.Options{KeepLedgers: true, Retain: 35}, false},
	} {
		network, node := growLong(test.Options, nil)
		s, err := Replica(t.Context(), network.Genesis, node.Reader, Range{First: 86, Last: 87})
		if err != nil || s.First != 86 || s.Last.Block != 87 || s.Payments != 2*paymentsPerBlock || !s.Bodies ||
			(s.ExecutedFrom > 0) != test.executed || (s.StateRoots > 0) != test.executed {
			t.Errorf("%s: got %+v and %v", name, s, err)
		}
	}
}

func TestHistoryWithoutItsSubBlocksIsCheckedOnlyIfThatIsAskedFor(t *testing.T) {
	network, node := growLong(replica.Options{RetainBodies: 35}, nil)
	if _, err := Replica(t.Context(), network.Genesis, node.Reader, Range{}); !errors.Is(err, ErrOnlyReceipts) {
		t.Errorf("got %v", err)
	}
	s, err := Replica(t.Context(), network.Genesis, node.Reader, Range{SkipBodies: true})
	if err != nil || s.Bodies || s.ExecutedFrom != 1 || s.Last.Block != longChain || s.StateRoots != longChain-1 {
		t.Errorf("got %+v and %v", s, err)
	}

	// The receipts root covers the id, and only the id covers the amount.
	source := sourceOf(node)
	source.Block = func(_ context.Context, params api.BlockParams) (api.Block, error) {
		b, err := node.Block(params)
		b.Partials[0].Receipts = slices.Clone(b.Partials[0].Receipts)
		b.Partials[0].Receipts[0].Amount++
		return b, err
	}
	if _, err := Run(t.Context(), network.Genesis, source, Range{First: 2, Last: 2, SkipBodies: true, SkipExecution: true}); !errors.Is(err, ErrFalse) {
		t.Errorf("an altered amount gave %v", err)
	}
}

func TestAFalseBlockIsCaughtInAnyRangeThatCanTell(t *testing.T) {
	for want, test := range map[string]struct {
		edit        func(*chain.Whole)
		needsLedger bool
	}{
		"bad signature in a sub-block": {edit: func(w *chain.Whole) { w.SubBlocks[0].Payments[1].Signature[0]++ }},
		"its receipts root":            {edit: func(w *chain.Whole) { w.SubBlocks[0].Payments = w.SubBlocks[0].Payments[:1] }},
		"false ancestors":              {func(w *chain.Whole) { w.Ancestors[0]++ }, true},
		"false state root":             {func(w *chain.Whole) { w.StateRoot[0]++ }, true},
	} {
		network, node := growLong(replica.Options{KeepLedgers: true}, test.edit)
		caught := func(_ Summary, err error) bool {
			return errors.Is(err, ErrFalse) && strings.Contains(err.Error(), want)
		}
		blocks := Range{First: 90, Last: 91}
		withLedger := caught(Replica(t.Context(), network.Genesis, node.Reader, blocks))
		fromGenesis := caught(Run(t.Context(), network.Genesis, sourceOf(node), blocks))
		blocks.SkipExecution = true
		without := caught(Replica(t.Context(), network.Genesis, node.Reader, blocks))
		if !withLedger || !fromGenesis || without == test.needsLedger {
			t.Errorf("%s: caught with a ledger: %v; from the genesis: %v; without: %v", want, withLedger, fromGenesis, without)
		}
	}
}

func TestASourceCannotSwapTheFirstBlockOfARange(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := grow(network, network.NewNode(replica.Options{}), nil)
	for name, change := range map[string]func(api.BlockParams) (api.Block, error){
		"for another": func(params api.BlockParams) (api.Block, error) { params.Number++; return node.Block(params) },
		"for its end": func(params api.BlockParams) (api.Block, error) {
			b, err := node.Block(params)
			b.Partials = b.Partials[1:]
			return b, err
		},
	} {
		source := sourceOf(node)
		source.Block = func(_ context.Context, params api.BlockParams) (api.Block, error) { return change(params) }
		if _, err := Run(t.Context(), network.Genesis, source, Range{First: 3, Last: 3, SkipExecution: true}); !errors.Is(err, ErrFalse) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAGapBeforeARangeOnlyKeepsItFromBeingExecuted(t *testing.T) {
	network, node := growLong(replica.Options{}, nil)
	source := sourceOf(node)
	source.Block = func(_ context.Context, params api.BlockParams) (api.Block, error) {
		if params.Number == 5 {
			return api.Block{}, replica.ErrPruned
		}
		return node.Block(params)
	}
	if s, err := Run(t.Context(), network.Genesis, source, Range{First: 10, Last: 12}); err != nil || s.ExecutedFrom != 0 || s.Last.Block != 12 {
		t.Errorf("got %+v and %v", s, err)
	}
}
