package lane

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
)

var filler = make([]chain.Payment, chain.MaxSubBlockPayments)

func mark(epoch, number uint64) chain.Mark { return chain.Mark{Epoch: epoch, Number: number} }

func subBlock(lane chain.Validator, m chain.Mark, lastSlot chain.Slot, payments int) Verified {
	id := sha256.Sum256(fmt.Append(nil, lane, m, lastSlot, payments))
	return Verified{sub: &chain.SubBlock{Lane: lane, Mark: m, LastSlot: lastSlot, Payments: filler[:payments], ID: id}}
}

func TestSelectionWithinALane(t *testing.T) {
	sub := func(epoch, number uint64, lastSlot chain.Slot) Verified {
		return subBlock(0, mark(epoch, number), lastSlot, 1)
	}
	type subs = []Verified
	for name, test := range map[string]struct {
		pooled subs
		waited time.Duration
		want   string
	}{
		"in the lane's order":         {subs{sub(1, 4, now), sub(1, 3, now)}, 0, "[{1 3} {1 4}]"},
		"not what is in the chain":    {subs{sub(1, 1, now), sub(1, 2, now), sub(1, 3, now)}, 0, "[{1 3}]"},
		"a gap is waited for":         {subs{sub(1, 3, now), sub(1, 5, now)}, gapPatience - 1, "[{1 3}]"},
		"but not for ever":            {subs{sub(1, 3, now), sub(1, 5, now)}, gapPatience, "[{1 3} {1 5}]"},
		"a restart is no gap":         {subs{sub(1, 3, now), sub(4, 1, now)}, 0, "[{1 3} {4 1}]"},
		"a gap after a restart":       {subs{sub(4, 2, now)}, 0, "[]"},
		"one too late is no gap":      {subs{sub(1, 3, now-1), sub(1, 4, now)}, 0, "[{1 4}]"},
		"one too early holds up more": {subs{sub(1, 3, now+9), sub(1, 4, now)}, gapPatience, "[]"},
		"one of two with a mark":      {subs{sub(1, 3, now), sub(1, 3, now+1), sub(1, 4, now)}, 0, "[{1 3} {1 4}]"},
	} {
		pool := NewPool(1)
		for _, v := range test.pooled {
			pool.Add(v, time.Second)
		}
		var got []chain.Mark
		for _, chosen := range pool.Select([]chain.Mark{mark(1, 2)}, Selection{Slot: now, Enough: chain.ProposedPayments}, time.Second+test.waited) {
			got = append(got, chosen.Mark)
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("%s: got %v, want %s", name, got, test.want)
		}
	}
}

func TestAnEqualShareIsAFloorAndNoCap(t *testing.T) {
	const all, size = chain.ProposedPayments, 256
	for _, test := range []struct{ offered, want [4]int }{
		{[4]int{2 * all}, [4]int{all}},
		{[4]int{2 * all, size, size, size}, [4]int{all - 3*size, size, size, size}},
		{[4]int{2 * all, all, all / 4, 0}, [4]int{all * 3 / 8, all * 3 / 8, all / 4, 0}},
		{[4]int{2 * all, all, all, all}, [4]int{all / 4, all / 4, all / 4, all / 4}},
	} {
		pool := NewPool(4)
		for lane, offered := range test.offered {
			for number := range uint64(offered / size) {
				pool.Add(subBlock(chain.Validator(lane), mark(1, number+1), now, size), 0)
			}
		}
		var got [4]int
		for _, sub := range pool.Select(make([]chain.Mark, 4), Selection{Slot: now, Enough: chain.ProposedPayments}, 0) {
			got[sub.Lane] += len(sub.Payments)
		}
		if got != test.want {
			t.Errorf("offered %v: got %v, want %v", test.offered, got, test.want)
		}
	}
}

func TestManySmallSubBlocksFitAPartialBlockAndCrowdOutNobody(t *testing.T) {
	pool := NewPool(2)
	for number := range uint64(chain.MaxPartialSubBlocks + 10) {
		pool.Add(subBlock(0, mark(1, number+1), now, 1), 0)
	}
	other := subBlock(1, mark(1, 1), now, 100)
	pool.Add(other, 0)
	if chosen := pool.Select(make([]chain.Mark, 2), Selection{Slot: now, Enough: chain.ProposedPayments}, 0); len(chosen) != chain.MaxPartialSubBlocks || !slices.Contains(chosen, other.sub) {
		t.Errorf("chose %d sub-blocks, or not the other lane's", len(chosen))
	}
}

func TestAFullLaneTakesNoMoreUntilItForgets(t *testing.T) {
	pool := NewPool(2)
	for number := range uint64(maxPooled / chain.MaxSubBlockPayments) {
		pool.Add(subBlock(0, mark(1, number+1), now, chain.MaxSubBlockPayments), 0)
	}
	more, other := subBlock(0, mark(2, 1), now+1, 1), subBlock(1, mark(2, 1), now+1, 1)
	pool.Add(more, 0)
	pool.Add(other, 0)
	if pool.Get(more.sub.Ref()) != nil || pool.Get(other.sub.Ref()) == nil {
		t.Fatal("the limit does not hold, or not for that lane alone")
	}
	pool.Forget(now + 1)
	pool.Add(more, 0)
	if pool.Get(more.sub.Ref()) == nil || len(pool.byID) != 2 {
		t.Errorf("after forgetting, the pool holds %d sub-blocks", len(pool.byID))
	}
}

func TestOnlyAnotherSubBlockWithTheSameMarkConflicts(t *testing.T) {
	pool, first, second := NewPool(1), subBlock(0, mark(1, 1), now, 1), subBlock(0, mark(1, 1), now, 2)
	pool.Add(first, 0)
	if pool.Add(first, 0) != nil || pool.Add(second, 0) != first.sub {
		t.Error("wrong conflicts")
	}
	if pool.Get(second.sub.Ref()) != second.sub || pool.Get(chain.Ref{Mark: mark(1, 2), ID: first.sub.ID}) != nil {
		t.Error("a ref gets another sub-block than it names")
	}
}

func TestMissingListsTheGapsAndNoMoreThanItsLimit(t *testing.T) {
	pool := NewPool(1)
	pool.Add(subBlock(0, mark(1, 4), now, 1), 0)
	if got := pool.Missing(0, mark(1, 2), mark(1, 5)); !slices.Equal(got, []chain.Mark{mark(1, 3), mark(1, 5)}) {
		t.Errorf("got %v", got)
	}
	if got := pool.Missing(0, mark(1, 2), mark(1, 1<<60)); len(got) != maxMissing {
		t.Errorf("got %d marks", len(got))
	}
	for number := uint64(5); number <= 200; number++ {
		pool.Add(subBlock(0, mark(1, number), now, 1), 0)
	}
	if got := pool.Missing(0, mark(1, 2), mark(1, 200)); !slices.Equal(got, []chain.Mark{mark(1, 3)}) {
		t.Errorf("far back in a busy lane, got %v", got)
	}
}

func TestAGapIsWaitedForWhileItIsBeingCheckedButNotAtTheCostOfWhatFollows(t *testing.T) {
	for _, test := range []struct {
		lastSlot chain.Slot
		closes   bool
		want     int
	}{{now, false, 0}, {now + 1, true, 0}, {now, true, 1}} {
		pool := NewPool(1)
		pool.Coming = func(_ chain.Validator, m chain.Mark) bool { return m == mark(1, 3) }
		pool.Add(subBlock(0, mark(1, 9), test.lastSlot, 1), 0)
		if chosen := pool.Select([]chain.Mark{mark(1, 2)}, Selection{Slot: now, Closes: test.closes, Enough: chain.ProposedPayments}, 2*gapPatience); len(chosen) != test.want {
			t.Errorf("%+v: %d are chosen", test, len(chosen))
		}
	}
}

func TestBeyondEnoughPaymentsOnlyALastChanceIsTaken(t *testing.T) {
	pool := NewPool(1)
	for i, lastSlot := range []chain.Slot{now, now, now, now + 1} {
		pool.Add(subBlock(0, mark(1, uint64(i+1)), lastSlot, 10), 0)
	}
	for closes, want := range map[bool]int{false: 2, true: 3} {
		if chosen := pool.Select(make([]chain.Mark, 1), Selection{Slot: now, Closes: closes, Enough: 15}, 0); len(chosen) != want {
			t.Errorf("closing %v: got %d sub-blocks, want %d", closes, len(chosen), want)
		}
	}
}

func TestAWithheldSubBlockHoldsUpTheRestOfItsLaneAndNoOther(t *testing.T) {
	pool := NewPool(2)
	withhold := func(sub *chain.SubBlock, _ bool) bool { return sub.Lane == 0 && sub.Mark == mark(1, 2) }
	for number := range uint64(3) {
		pool.Add(subBlock(0, mark(1, number+1), now, 1), 0)
		pool.Add(subBlock(1, mark(1, number+1), now, 1), 0)
	}
	var got [2][]uint64
	for _, sub := range pool.Select(make([]chain.Mark, 2), Selection{Slot: now, Enough: chain.ProposedPayments, Withhold: withhold}, gapPatience) {
		got[sub.Lane] = append(got[sub.Lane], sub.Mark.Number)
	}
	if fmt.Sprint(got) != "[[1] [1 2 3]]" {
		t.Errorf("got %v", got)
	}
}

func TestWithholdIsToldOfALastChanceAndNotAskedAboutWhatHasLapsed(t *testing.T) {
	for _, test := range []struct {
		lastSlot chain.Slot
		closes   bool
		want     []bool
	}{{now, false, []bool{false}}, {now + 1, true, []bool{false}}, {now, true, []bool{true}}, {now - 1, true, nil}} {
		var told []bool
		pool := NewPool(1)
		withhold := func(_ *chain.SubBlock, lastChance bool) bool {
			told = append(told, lastChance)
			return true
		}
		pool.Add(subBlock(0, mark(1, 1), test.lastSlot, 1), 0)
		if chosen := pool.Select(make([]chain.Mark, 1), Selection{Slot: now, Closes: test.closes, Enough: chain.ProposedPayments, Withhold: withhold}, 0); len(chosen) > 0 || !slices.Equal(told, test.want) {
			t.Errorf("%+v: it was told %v, and %d are chosen", test, told, len(chosen))
		}
	}
}

// Including a sub-block drops any before it that is missing, although a repair may still bring that in time.
func TestAGapInALiveLaneIsWaitedForUntilTheLastChance(t *testing.T) {
	pool := NewPool(1)
	pool.Add(subBlock(0, mark(1, 3), now, 1), 0)
	for closes, want := range map[bool]int{false: 0, true: 1} {
		s := Selection{Slot: now, Closes: closes, Enough: 100, MayCome: func(chain.Validator) bool { return true }}
		if chosen := pool.Select([]chain.Mark{mark(1, 1)}, s, 2*gapPatience); len(chosen) != want {
			t.Errorf("closes is %v, and %d are chosen", closes, len(chosen))
		}
	}
}

func TestActsTakeRoomByTheirSize(t *testing.T) {
	act := &chain.Act{Change: &chain.SetOperators{Operators: make([]chain.PublicKey, chain.MaxOperators)}}
	pool, held := NewPool(1), 0
	add := func(number uint64, lastSlot chain.Slot) bool {
		v := subBlock(0, mark(1, number), lastSlot, 1)
		v.sub.Payments = slices.Repeat([]chain.Payment{{Act: act}}, 7)
		pool.Add(v, 0)
		return pool.Get(v.sub.Ref()) != nil
	}
	for number := uint64(1); number < 2000 && add(number, now); number++ {
		held += 7 * act.Size()
	}
	if held < 16*chain.MaxLaneActBytes || held > 4<<20 {
		t.Errorf("the pool took %d bytes of one lane's acts", held)
	}
	if pool.Forget(now + 1); !add(2000, now+1) {
		t.Error("the room did not come back")
	}
}

func TestAPartialBlockOfTheLargestPaymentsFitsInOneMessage(t *testing.T) {
	var payment chain.Payment
	assertion := chain.Assertion{
		AuthenticatorData: append(make([]byte, 32), 5, 0, 0, 0, 0), Signature: []byte{0x30, 6, 2, 1, 1, 2, 1, 1},
		ClientDataJSON: fmt.Appendf(nil, `{"type":"webauthn.get","challenge":"%s",%512s`, strings.Repeat("A", 43), "}"),
	}
	endorsement, err := assertion.Endorsement(chain.P256Key{}, chain.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	payment.Endorse(endorsement, chain.NewKey([32]byte{}))
	pool, payments := NewPool(1), slices.Repeat([]chain.Payment{payment}, chain.MaxSubBlockPayments)
	for number := range uint64(chain.ProposedPayments / chain.MaxSubBlockPayments) {
		v := subBlock(0, mark(1, number+1), now, 0)
		v.sub.Payments = payments
		pool.Add(v, 0)
	}
	const most = 16 << 20
	chosen := pool.Select(make([]chain.Mark, 1), Selection{Slot: now, Closes: true, Enough: chain.ProposedPayments}, 0)
	if size := len(chosen) * len(chosen[0].Append(nil)); size > most || size < most*9/10 {
		t.Errorf("it has %d sub-blocks, of %d bytes", len(chosen), size)
	}
	if _, ok := pool.Reorder(chosen, []*chain.SubBlock{pool.Get(chain.Ref{Mark: mark(1, uint64(len(chosen)+1))})}); ok {
		t.Error("one more fits if the others were chosen early")
	}
}

func TestAPackedSubBlockIsServedWhole(t *testing.T) {
	key := chain.NewKey([32]byte{})
	sub := &chain.SubBlock{Mark: mark(1, 1), LastSlot: now, Payments: []chain.Payment{chain.Purchase{Reference: "tea"}.Sign(chain.Hash{}, 0, 1, key)}}
	sub.Sign(key)
	pool := NewPool(1)
	pool.Add(Recalled(sub), 0)
	pool.Pack([]chain.Mark{sub.Mark})
	if kept := pool.byID[sub.ID].sub; kept.Payments != nil || len(sub.Payments) != 1 {
		t.Errorf("the pool has kept %d payments, and left the caller %d", len(kept.Payments), len(sub.Payments))
	}
	if got := pool.Get(sub.Ref()); !reflect.DeepEqual(got, sub) {
		t.Errorf("got %+v", got)
	}
}

func TestWhatWasChosenEarlyGoesFirstAndCrowdsOutNobody(t *testing.T) {
	const size, full = 256, chain.ProposedPayments / 256
	for name, test := range map[string]struct {
		// early and late are the sub-blocks of a busy lane and of another, and want what each gets. It is zero if the early ones must give way.
		early, late, enough int
		want                [2]int
	}{
		"with room for all":          {early: 6, late: 2, enough: 8, want: [2]int{6, 2}},
		"beyond enough":              {early: 6, late: 6, enough: 8, want: [2]int{6, 4}},
		"up to the limit":            {early: full - 2, late: 2, enough: full, want: [2]int{full - 2, 2}},
		"but never beyond the limit": {early: full - 2, late: 3, enough: full},
	} {
		pool, marks := NewPool(2), make([]chain.Mark, 2)
		choose := func(lane chain.Validator, arrived int) []*chain.SubBlock {
			for number := range uint64(arrived) {
				pool.Add(subBlock(lane, mark(1, number+1), now, size), 0)
			}
			return pool.Select(marks, Selection{Slot: now, Enough: test.enough * size}, 0)
		}
		early := choose(0, test.early)
		all, ok := pool.Reorder(early, choose(1, test.late))
		var got [2]int
		for _, sub := range all {
			got[sub.Lane]++
		}
		if ok != (test.want != [2]int{}) || ok && (got != test.want || !slices.Equal(all[:len(early)], early)) {
			t.Errorf("%s: the lanes got %v, %v", name, got, ok)
		}
	}
}

func TestWhatWasChosenEarlyGivesWayToASubBlockThatItSkipped(t *testing.T) {
	pool, first, second := NewPool(1), subBlock(0, mark(1, 1), now, 1).sub, subBlock(0, mark(1, 2), now, 1).sub
	if _, ok := pool.Reorder([]*chain.SubBlock{second}, []*chain.SubBlock{first, second}); ok {
		t.Error("the first was dropped")
	}
}
