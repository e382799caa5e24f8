package slicing_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

func TestACutHasJustItsSlicesReceiptsWithTheirUsualPaths(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(seed, 5+int(seed*seed), 1+int(seed*seed)/9)
		for _, payments := range []int{0, 1, 2, 3, w.IntN(40), w.IntN(1500)} {
			f, whole, want := w.next(payments)
			set, tree := w.someSlices(), chain.NewTree(chain.Leaves(f.Receipts))
			cut := must(slicing.Verify(whole.Append(nil, set), chainID, set))
			for _, id := range set {
				var places []uint32
				for _, i := range cut.Of(id) {
					places = append(places, cut.Places[i])
				}
				if !slices.Equal(places, want[id]) {
					t.Fatalf("seed %d: slice %v has %v, want %v", seed, id, places, want[id])
				}
			}
			for i, place := range cut.Places {
				if cut.Receipts[i] != f.Receipts[place] || !slices.Equal(cut.Path(i), tree.Path(int(place))) {
					t.Fatalf("seed %d: receipt %d or its path differs", seed, place)
				}
			}
			fewer := slices.DeleteFunc(slices.Clone(set), func(id slicing.ID) bool { return id != set[len(set)/2] && w.IntN(2) == 0 })
			if !bytes.Equal(cut.Append(nil, fewer), whole.Append(nil, fewer)) {
				t.Fatalf("seed %d: a hub's split differs from a full node's cut", seed)
			}
		}
	}
}

// caught reports whether a child would refuse the bytes, counting a header that is not the signed one.
func caught(data []byte, set slicing.Set, signed *chain.Header) bool {
	cut, err := slicing.Verify(data, chainID, set)
	return err != nil || cut.Header != *signed
}

func TestEveryFlippedBitOfACutIsCaught(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(seed, 30, 5)
		f, whole, _ := w.next(int(seed * seed / 6))
		set := w.someSlices()
		data := whole.Append(nil, set)
		if caught(data, set, &f.Header) {
			t.Fatalf("seed %d: the true cut is refused", seed)
		}
		for i := range 8 * len(data) {
			if data[i/8] ^= 1 << (i % 8); !caught(data, set, &f.Header) {
				t.Fatalf("seed %d: bit %d of %d bytes can be flipped", seed, i, len(data))
			}
			if data[i/8] ^= 1 << (i % 8); !caught(data[:i/8], set, &f.Header) {
				t.Fatalf("seed %d: the first %d bytes pass", seed, i/8)
			}
		}
	}
}

func TestEveryLieAboutASliceIsCaught(t *testing.T) {
	told := map[slicing.Lie]int{}
	for seed := range uint64(300) {
		w := newWorld(seed, 40, 6)
		f, whole, _ := w.next(1 + w.IntN(60))
		set := w.someSlices()
		for _, lie := range slicing.Lies {
			for n := range 20 {
				data, ok := whole.AppendLie(nil, set, lie, n)
				if !ok {
					continue
				}
				if told[lie]++; !caught(data, set, &f.Header) {
					t.Fatalf("seed %d: %s %d passes", seed, lie, n)
				}
			}
		}
	}
	for _, lie := range slicing.Lies {
		if told[lie] < 1000 {
			t.Errorf("%s was tried only %d times", lie, told[lie])
		}
	}
}

func TestOneSliceDoesNotPassForAnother(t *testing.T) {
	w := newWorld(1, 200, 12)
	f, whole, want := w.next(25)
	for asked := range 14 {
		for given := range 14 {
			a, b := slicing.Home(address(asked)), slicing.Home(address(given))
			if a != b && len(want[a])+len(want[b]) > 0 && !caught(whole.Append(nil, slicing.Set{b}), slicing.Set{a}, &f.Header) {
				t.Errorf("home %d passes for %d", given, asked)
			}
		}
	}
}

func TestARosterFollowsMovesAndTakesThemBack(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, 4+int(seed)*5, 3)
		f, whole, _ := w.next(20)
		set := w.someSlices()
		roster := must(slicing.VerifyRoster(w.directory.AppendRoster(nil, whole, set), &f.Header, set))
		var moves [][]slicing.Move
		var earlier []map[chain.Address]chain.Address
		for range 30 {
			if earlier = append(earlier, w.membersOf(set)); !maps.Equal(maps.Collect(roster.Members()), w.membersOf(set)) {
				t.Fatalf("seed %d: the members after %d are wrong", seed, w.seq)
			}
			_, whole, _ = w.next(w.IntN(80))
			moves = append(moves, roster.Apply(must(slicing.Verify(whole.Append(nil, set), chainID, set))))
		}
		for i := range slices.Backward(moves) {
			if roster.Undo(moves[i]); !maps.Equal(maps.Collect(roster.Members()), earlier[i]) {
				t.Fatalf("seed %d: undoing %d leaves other members", seed, i)
			}
		}
	}
}

func TestEveryFlippedBitOfARosterIsCaught(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 60, 1+int(seed))
		f, whole, _ := w.next(int(seed % 3))
		set := w.someSlices()
		data := w.directory.AppendRoster(nil, whole, set)
		for i := range 8 * len(data) {
			data[i/8] ^= 1 << (i % 8)
			if _, err := slicing.VerifyRoster(data, &f.Header, set); err == nil {
				t.Fatalf("seed %d: bit %d of %d bytes can be flipped", seed, i, len(data))
			}
			data[i/8] ^= 1 << (i % 8)
		}
	}
}

func TestARosterWithOtherMembersIsCaught(t *testing.T) {
	w := newWorld(3, 400, 4)
	f, whole, _ := w.next(5)
	for account := range w.accounts {
		for _, home := range []chain.Address{{}, address(0), address(9)} {
			other := maps.Clone(w.homes)
			if other[address(account)] = home; home == w.homes[address(account)] {
				continue
			}
			set := slicing.NewSet(slicing.Home(home), slicing.Home(w.homes[address(account)]))
			if _, err := slicing.VerifyRoster(slicing.NewDirectory(1, maps.All(other), inTurn).AppendRoster(nil, whole, set), &f.Header, set); err == nil {
				t.Fatalf("account %d can be moved to %v", account, home)
			}
		}
	}
}

func TestADirectoryThatIsLoadedOrTurnedBackCutsAlike(t *testing.T) {
	w := newWorld(5, 3000, 7)
	var frames []*chain.Frame
	for range 25 {
		loaded := slicing.NewDirectory(w.seq, maps.All(w.homes), inTurn)
		f, _, _ := w.next(w.IntN(900))
		if _, _, err := loaded.Cut(f, inTurn); err != nil {
			t.Fatalf("loaded: %v", err)
		}
		frames = append(frames, f)
	}
	for _, f := range frames {
		before, _ := w.directory.Before(f.Header.Seq-1, inTurn)
		if _, _, err := before.Cut(f, inTurn); err != nil {
			t.Fatalf("turned back: %v", err)
		}
	}
	if _, _, err := w.directory.Cut(frames[0], inTurn); !errors.Is(err, chain.ErrProof) {
		t.Errorf("today's homes cut an old partial block: %v", err)
	}
	last := w.seq
	w.seq += slicing.HistoryPartials - 5
	w.next(100)
	for seq := range last {
		if _, known := w.directory.Before(seq, inTurn); known != (seq >= last-5) {
			t.Errorf("the homes after %d of %d are known: %v", seq, w.seq, known)
		}
	}
}

func TestEarlierVersionsHaveNoSlices(t *testing.T) {
	w := newWorld(1, 9, 2)
	f, _, _ := w.next(0)
	f.Header.Version, f.Header.Extension = 0, chain.Hash{}
	_, _, cutting := w.directory.Cut(f, inTurn)
	_, verifying := slicing.Verify(append(f.Header.Append(nil), 0, 0, 0, 0), chainID, slicing.Set{{}})
	_, listing := slicing.VerifyRoster([]byte{0, 0, 0}, &f.Header, slicing.Set{{}})
	for _, err := range []error{cutting, verifying, listing} {
		if !errors.Is(err, slicing.ErrNoSlices) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	w := newWorld(2, 30, 4)
	set := slicing.NewSet(slicing.Home(address(0)), slicing.Home(address(1)), slicing.Home(address(77)), slicing.ByAddress(address(5)))
	truth := map[chain.Header][]byte{}
	var last chain.Header
	for payments := range 12 {
		frame, whole, _ := w.next(payments)
		truth[frame.Header], last = whole.Append(nil, set), frame.Header
		f.Add(truth[last])
		f.Add(w.directory.AppendRoster(nil, whole, set))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if cut, err := slicing.Verify(data, chainID, set); err == nil {
			if want, signed := truth[cut.Header]; !bytes.Equal(cut.Append(nil, set), data) || signed && !bytes.Equal(data, want) {
				t.Fatal("a second encoding of a cut passes")
			}
		}
		if roster, err := slicing.VerifyRoster(data, &last, set); err == nil && !maps.Equal(maps.Collect(roster.Members()), w.membersOf(set)) {
			t.Fatal("false members pass")
		}
	})
}

// The accounts are many enough for their cells to collide, and so to be put back when a neighbour leaves.
func TestADirectoryFindsEveryHomeAfterManyMoves(t *testing.T) {
	w := newWorld(4, 1, 5)
	w.accounts = 150_000
	for i := range w.accounts {
		w.homes[address(i)] = w.keeper()
	}
	w.directory = slicing.NewDirectory(0, maps.All(w.homes), inTurn)
	for seq := range uint64(6) {
		receipts := make([]chain.Receipt, 30_000)
		for i := range receipts {
			to := [...]chain.Address{{}, w.keeper()}[w.IntN(2)]
			receipts[i] = chain.Receipt{Purchase: must(chain.Purchase{Payer: w.account(), Payee: to}.SettingHome()), Outcome: chain.Paid}
			w.move(&receipts[i])
		}
		_, w.directory = w.directory.Commit(seq+1, receipts, inTurn)
	}
	for i := range w.accounts {
		if got := w.directory.HomeOf(address(i)); got != w.homes[address(i)] {
			t.Fatalf("account %d has the home %v, want %v", i, got, w.homes[address(i)])
		}
	}
}
