package attest_test

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/attest"
	"kestrel/internal/protocol/spread"
)

const (
	members  = 40
	proposer = 39
	deadline = time.Second
)

// A round is one partial block, and the books of the validators that are alive.
type round struct {
	network *chain.Network
	whole   *chain.Whole
	books   []*attest.Book
	// asked lists the sub-blocks that each has begun to check.
	asked [][]*chain.SubBlock
}

// newRound leaves out the first so many validators.
func newRound(dead, subBlocks int) *round {
	n := chaintest.NewNetwork(members, 0, 0)
	r := &round{network: n.Network, whole: new(chain.Whole), asked: make([][]*chain.SubBlock, members)}
	r.whole.Seq, r.whole.Term, r.whole.Hash = 1, chain.Round(1).Term(proposer), chain.Hash{1}
	var able spread.Set
	for v := dead; v < members; v++ {
		able = able.With(chain.Validator(v))
	}
	for i := range subBlocks {
		sub := &chain.SubBlock{Chain: n.Network.ID, Lane: chain.Validator(dead + i%(proposer-dead)), Mark: chain.Mark{Number: uint64(i)}}
		sub.ID = chain.TagSubBlock.Sum(sub.Append(nil))
		r.whole.SubBlocks = append(r.whole.SubBlocks, sub)
	}
	for v := range members {
		book := attest.NewBook(chain.Validator(v), func(sub *chain.SubBlock) bool { r.asked[v] = append(r.asked[v], sub); return true })
		book.Extend(n.Network, r.whole, able, 0, deadline)
		r.books = append(r.books, book)
	}
	return r
}

// attest has a validator check its share, and tell all.
func (r *round) attest(v int) {
	r.books[v].Step(0)
	for _, sub := range r.asked[v] {
		r.books[v].Note(sub, attest.Good)
	}
	for _, a := range r.books[v].Step(0) {
		for _, book := range r.books {
			book.Hear(chain.Validator(v), a)
		}
	}
}

func (r *round) cleared(v int, now time.Duration) bool {
	r.books[v].Step(now)
	return r.books[v].Cleared(0) == 1
}

func TestFewerThanAThirdAreNeverEnough(t *testing.T) {
	for size := 1; size <= chain.MaxValidators; size++ {
		if liars := (size - 1) / 3; attest.Needed(size) != liars+1 {
			t.Errorf("%d of %d are needed, and %d may lie", attest.Needed(size), size, liars)
		}
	}
}

func TestSharesAreEvenAndCoverAllWithTwoToSpare(t *testing.T) {
	const subBlocks = 1000
	for _, dead := range []int{0, 1, 8, 19} {
		r := newRound(dead, subBlocks)
		for v := dead + 2; v < members; v++ { // two more have just died
			r.attest(v)
		}
		fair := subBlocks * 14 / (members - dead - 1)
		for v := dead + 2; v < proposer; v++ {
			if share := len(r.asked[v]); !r.cleared(v, 0) || share < fair*8/10 || share > fair*12/10 {
				t.Errorf("%d dead: validator %d checked %d, where %d is fair; cleared is %v", dead, v, share, fair, r.cleared(v, 0))
			}
		}
	}
}

func TestThirteenLiarsClearNothingHoweverOftenTheySayIt(t *testing.T) {
	r, all := newRound(0, 1), &attest.Attestation{Partial: chain.Hash{1}, Checked: []byte{0xff}}
	book := r.books[20]
	for range 2 {
		for _, liar := range []chain.Validator{0, proposer, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11} { // the owner is 0
			book.Hear(liar, all)
		}
	}
	book.Hear(12, &attest.Attestation{Partial: chain.Hash{2}, Checked: []byte{0xff}})
	book.Hear(13, &attest.Attestation{Partial: chain.Hash{1}, Checked: []byte{0xfe}})
	if book.Hear(14, &attest.Attestation{Partial: chain.Hash{1}}); r.cleared(20, 0) {
		t.Fatal("thirteen were enough")
	}
	if book.Hear(15, all); !r.cleared(20, 0) {
		t.Error("fourteen were not enough")
	}
}

func TestWhatNobodyAttestsIsCheckedAtTheDeadline(t *testing.T) {
	for _, verdict := range []attest.Verdict{attest.Good, attest.Forged} {
		r := newRound(0, 30)
		book := r.books[proposer-1]
		r.attest(proposer - 1)
		if r.cleared(proposer-1, deadline-1) || len(r.asked[proposer-1]) == 30 {
			t.Fatal("it did not wait")
		}
		if r.cleared(proposer-1, deadline) || len(r.asked[proposer-1]) != 30 {
			t.Fatalf("it has asked for %d checks, or is not waiting for them", len(r.asked[proposer-1]))
		}
		for _, sub := range r.whole.SubBlocks {
			book.Note(sub, attest.Good)
		}
		book.Note(r.whole.SubBlocks[7], verdict)
		if good := verdict == attest.Good; r.cleared(proposer-1, deadline) != good || book.FirstForged() == nil != good {
			t.Errorf("with a verdict of %d, cleared is %v", verdict, !good)
		}
	}
}
