package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// grow makes five blocks of two partial blocks. The validators sign the first of block 3 as edit leaves it.
func grow(network *chaintest.Network, node *chaintest.Node, edit func(*chain.Whole)) *chaintest.Node {
	for block := 1; block <= 5; block++ {
		var now func(*chain.Whole)
		if block == 3 {
			now = edit
		}
		node.LockAt(node.Seal(false, now, network.Signed(network.Purchase(0, 1, 1), network.Purchase(1, 0, 2*chaintest.Funds))...).Seq)
		node.LockAt(node.Seal(true, nil).Seq)
	}
	return node
}

func expectFalse(t *testing.T, summary Summary, err error, want string) {
	t.Helper()
	if !errors.Is(err, ErrFalse) || !strings.Contains(err.Error(), want) || summary.Last.Block != 2 {
		t.Errorf("after block %d, got %v; want %q in block 3", summary.Last.Block, err, want)
	}
}

func TestItCatchesWhatEveryValidatorSigned(t *testing.T) {
	for want, edit := range map[string]func(*chain.Whole){
		"bad signature in a sub-block": func(w *chain.Whole) { w.SubBlocks[0].Payments[1].Signature[0]++ },
		"another chain":                func(w *chain.Whole) { w.SubBlocks[0].Chain[0]++ },
		"false ancestors":              func(w *chain.Whole) { w.Ancestors[0]++ },
		"false state root":             func(w *chain.Whole) { w.StateRoot[0]++ },
		"its receipts root":            func(w *chain.Whole) { w.SubBlocks[0].Payments = w.SubBlocks[0].Payments[:1] },
		"or late":                      func(w *chain.Whole) { w.SubBlocks[0].LastSlot-- },
		"repeated":                     func(w *chain.Whole) { w.SubBlocks[0].Mark.Number-- },
		"the marks":                    func(w *chain.Whole) { w.Marks[1].Number++ },
		"an earlier place":             func(w *chain.Whole) { w.Index-- },
	} {
		network := chaintest.NewNetwork(3, 2, 1000)
		node := grow(network, network.NewNode(replica.Options{}), edit)
		summary, err := Replica(t.Context(), network.Genesis, node.Reader, Range{})
		expectFalse(t, summary, err, want)
	}
}

func TestItCatchesFalseSlices(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	node := grow(network, network.NewNode(replica.Options{}), func(w *chain.Whole) { w.Extension[0]++ })
	summary, err := Replica(t.Context(), network.Genesis, node.Reader, Range{})
	expectFalse(t, summary, err, "false slices")
}

func TestALaterVersionIsNotJudgedByOurRules(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := grow(network, network.NewNode(replica.Options{}), nil)
	later := *node.Network()
	committee := *later.Committee
	committee.Protocol = chain.LatestProtocol + 1
	later.Committee = &committee
	source := Source{Network: &later, Final: 5, Block: func(_ context.Context, params api.BlockParams) (api.Block, error) { return node.Block(params) }}
	if _, err := Run(t.Context(), network.Genesis, source, Range{}); !errors.Is(err, replica.ErrOutdated) {
		t.Fatalf("got %v", err)
	}
}

func TestItCatchesWhatASourceChanges(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := grow(network, network.NewNode(replica.Options{}), nil)
	block := func(number uint64) (b api.Block) {
		shared, err := node.Block(api.BlockParams{Number: number, Receipts: true, SubBlocks: true})
		text, failure := json.Marshal(shared)
		check(t, errors.Join(err, failure, json.Unmarshal(text, &b)))
		return b
	}
	for _, c := range []struct {
		want string
		edit func(*api.Block, *api.Partial)
	}{
		{"bad signature on partial block", func(_ *api.Block, p *api.Partial) { p.Header.Signature[0]++ }},
		{"bad signature on partial block", func(_ *api.Block, p *api.Partial) { p.Header.Count++ }},
		{"in the certificate", func(_ *api.Block, p *api.Partial) { p.Certificate.Votes[1].Signature[0]++ }},
		{"no majority", func(_ *api.Block, p *api.Partial) { p.Certificate.Votes = p.Certificate.Votes[:1] }},
		{"for another partial block", func(b *api.Block, p *api.Partial) { p.Certificate = b.Anchor.Certificate }},
		{"in a sub-block", func(_ *api.Block, p *api.Partial) { p.SubBlocks[0][len(p.SubBlocks[0])-1] ^= 1 }},
		{"not those of its header", func(_ *api.Block, p *api.Partial) { p.SubBlocks = nil }},
		{"not those of its payments", func(_ *api.Block, p *api.Partial) { p.Receipts[1].Outcome = chain.Paid }},
		{"not those of its payments", func(_ *api.Block, p *api.Partial) { p.Receipts[0].Amount++ }},
		{"nothing shows", func(b *api.Block, _ *api.Partial) { b.Anchor = nil }},
		{"does not make it final", func(b *api.Block, _ *api.Partial) { b.Anchor.Certificate = nil }},
		{"does not make it final", func(b *api.Block, _ *api.Partial) { b.Anchor = block(2).Anchor }},
		{"another parent", func(b *api.Block, _ *api.Partial) { b.Partials = b.Partials[1:] }},
		{"another parent", func(b *api.Block, _ *api.Partial) { *b = block(4) }},
		{"not one whole block", func(b *api.Block, _ *api.Partial) {
			*b = block(4)
			b.Partials = append(block(3).Partials, b.Partials...)
		}},
	} {
		source := sourceOf(node)
		source.Block = func(_ context.Context, params api.BlockParams) (api.Block, error) {
			b := block(params.Number)
			if params.Number == 3 {
				c.edit(&b, &b.Partials[0])
			}
			return b, nil
		}
		summary, err := Run(t.Context(), network.Genesis, source, Range{Last: 5})
		expectFalse(t, summary, err, c.want)
	}
}

func TestAFolderVerifiesUntilARowIsChangedOrLost(t *testing.T) {
	for _, table := range []store.Table{store.Headers, store.Certificates, store.Wholes} {
		network, dir := chaintest.NewNetwork(3, 2, 1000), t.TempDir()
		// With checkpoints, a node that starts on this folder would never read the row.
		node := grow(network, network.NewNodeIn(dir, replica.Options{CheckpointEvery: 2}), nil)
		check(t, node.Store.Close())
		summary, err := Folder(t.Context(), network.Genesis, dir, Range{})
		if want := (Summary{First: 1, ExecutedFrom: 1, Bodies: true, Last: node.Final().Header.Position(), SubBlocks: 5, Payments: 10, Certificates: 10, StateRoots: 4, Supply: 2 * chaintest.Funds}); summary != want {
			t.Fatalf("got %+v and %v, want %+v", summary, err, want)
		}
		edit := func(change func(*store.Store, []byte)) {
			s, err := store.Open(dir, network.Network.ID)
			check(t, err)
			row, err := s.Get(table, 5)
			change(s, row)
			s.Commit()
			check(t, errors.Join(err, s.Close()))
		}
		edit(func(s *store.Store, row []byte) { row[len(row)-9] ^= 1; s.Put(table, 5, row) })
		summary, err = Folder(t.Context(), network.Genesis, dir, Range{})
		expectFalse(t, summary, err, "bad signature")
		if table == store.Wholes {
			edit(func(s *store.Store, _ []byte) { s.Delete(table, 5) })
			if _, err := Folder(t.Context(), network.Genesis, dir, Range{}); !errors.Is(err, replica.ErrNoBodies) {
				t.Errorf("without a body, got %v", err)
			}
		}
	}
}

func TestAMissingFolderIsNotAnEmptyChain(t *testing.T) {
	if _, err := Folder(t.Context(), chaintest.NewNetwork(1, 1, 0).Genesis, filepath.Join(t.TempDir(), "typo"), Range{}); err == nil {
		t.Error("it verified")
	}
}

func TestMarksAreZeroedOnlyAfterAHalt(t *testing.T) {
	for _, parentCloses := range []bool{false, true} {
		for pause, sound := range map[chain.Slot]bool{0: false, 3: false, 9: true} {
			network := chaintest.NewNetwork(3, 2, 1000)
			node := network.NewNode(replica.Options{})
			node.LockAt(node.Seal(parentCloses, nil, network.Signed(network.Purchase(0, 1, 1))...).Seq)
			network.Slot += pause
			node.LockAt(node.Seal(true, func(w *chain.Whole) { clear(w.Marks) }).Seq)
			node.LockAt(node.Seal(true, nil).Seq)
			_, err := Replica(t.Context(), network.Genesis, node.Reader, Range{})
			if sound != (err == nil) || !sound && !strings.Contains(err.Error(), "without a halt") {
				t.Errorf("%d slots after a parent that closes (%v): %v", pause, parentCloses, err)
			}
		}
	}
}

// The losing side of a fork may be shorter than the chosen one, and dated later.
func TestASideThatARestartLeftOutVerifiesAndIsCalledAbandoned(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	chosen, loser := grow(network, network.NewNode(replica.Options{}), nil), network.NewNode(replica.Options{})
	network.Slot += 100
	loser.LockAt(loser.Seal(true, nil).Seq)
	check(t, loser.Epochs.Learn(network.RestartProof(chosen.LatestLock(), 8)))
	if summary, err := Replica(t.Context(), network.Genesis, loser.Reader, Range{}); err != nil || !summary.Abandoned {
		t.Errorf("got %+v and %v", summary, err)
	}
}

func TestARangeOfAFolderIsVerifiedWithItsIndex(t *testing.T) {
	network, dir := chaintest.NewNetwork(3, 2, 1000), t.TempDir()
	node := grow(network, network.NewNodeIn(dir, replica.Options{CheckpointEvery: 2}), nil)
	for range 3 { // The purchases expire, and a checkpoint follows.
		network.Slot += 500
		grow(network, node, nil)
	}
	node.Store.Commit()
	_, last, _ := node.Store.Bounds(store.Purchases)
	row, err := node.Store.Get(store.Purchases, last)
	check(t, errors.Join(err, node.Store.Close()))
	_, err = Folder(t.Context(), network.Genesis, dir, Range{First: 2})
	check(t, err)
	volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "receipts-*"))
	data, err := os.ReadFile(volumes[0])
	check(t, err)
	data[bytes.Index(data, row)] ^= 1
	check(t, os.WriteFile(volumes[0], data, 0o644))
	if _, err := Folder(t.Context(), network.Genesis, dir, Range{First: 2}); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("with a flipped bit in the index, got %v", err)
	}
}
