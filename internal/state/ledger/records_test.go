package ledger_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
)

func lockerPayment(action kindtest.Action, payer, payee chain.Address, locker uint64, life, padding uint8, slot chain.Slot) chain.Payment {
	p := chain.Payment{Purchase: chain.Purchase{Payer: payer, Payee: payee, Amount: 1, Expiry: slot.Second() + 1, Details: kindtest.Locker(action, 0, life, padding)}}
	binary.BigEndian.PutUint64(p.Salt[:], locker)
	p.ID = p.Purchase.ID(p.Chain)
	return p
}

func richOpening(accounts int) *ledger.Opening {
	var rows []byte
	for i := range accounts {
		rows = ledger.AppendRow(rows, address(i+1), 1<<40)
	}
	o, _ := ledger.NewOpening(rows)
	return o
}

const manyLockers = 9000

// drawLocker returns a payment that makes, changes or removes one of many records.
func (m *model) drawLocker(random *rand.Rand) chain.Payment {
	payer, locker := address(1+random.IntN(someAccounts)), random.Uint64N(manyLockers)
	slot := m.slot + 1 // A layer may be finalized before others of its slot, which must not add to a second that it has closed.
	p := lockerPayment(kindtest.Lock, payer, payer, locker, []uint8{0, 2, 9, 9, 9, 30}[random.IntN(6)], uint8(random.IntN(100)), slot)
	if old, exists := m.Record(kindtest.LockerKey(&p.Purchase), m.slot); exists {
		p = lockerPayment([]kindtest.Action{kindtest.Take, kindtest.Unlock}[random.IntN(2)], payer, old.Owner, locker, 0, uint8(random.IntN(100)), slot)
	}
	if random.IntN(3) == 0 { // A till's request leaves a brief record.
		p.Details, p.Salt, p.Expiry = chain.Details{}, chain.Salt([]byte(chain.RequestMark+string(p.Salt[len(chain.RequestMark):]))), p.Expiry+2
		p.ID = p.Purchase.ID(p.Chain)
	}
	return p
}

// The other model's ledgers never fill a segment, or have more to sweep than one partial block takes.
func TestManyRecordsAgreeWithTheModel(t *testing.T) {
	for seed := range uint64(3) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newTwins(richOpening(someAccounts), 0, 0, 0)
		for range 60 {
			switch top := len(w.layers) - 1; random.IntN(12) {
			case 0:
				w.keep(max(top, 1))
			case 1, 2, 3:
				w.finalizeAt(random.IntN(top + 1))
				w.compareRoots(t)
			case 4:
				w.mergeAmidExecution(t, random)
			case 5:
				w.restoreAfter(t, func() { w.finalizeAt(min(1, len(w.layers)-1)) })
			}
			w.ledger.Spread(parallel.For)
			m := w.next([]chain.Slot{0, 1, 1, 8}[random.IntN(4)])
			w.run(t, m, []int{0, 0, 30, 600, 3000}[random.IntN(5)], func() chain.Payment { return m.drawLocker(random) })
		}
		w.finalizeAt(len(w.layers) - 1)
		w.compareRoots(t)
		w.compareLayers(t)
		w.proveLockers(t)
	}
}

// mergeAmidExecution merges one layer, and executes a partial block after each step through its records.
func (w *twins) mergeAmidExecution(t *testing.T, random *rand.Rand) {
	if len(w.layers) < 2 {
		return
	}
	w.layers, w.models = w.layers[1:], w.models[1:]
	w.ledger.Spread(inTurn)
	w.ledger.BetweenSteps(func() {
		m := w.next(1)
		w.run(t, m, 200, func() chain.Payment { return m.drawLocker(random) })
	})
	w.ledger.Merge(w.layers[0], new(sync.Mutex))
	w.ledger.BetweenSteps(nil)
	w.ledger.Forget()
}

func (w *twins) proveLockers(t *testing.T) {
	root, state := w.ledger.Root(chain.Hash{})
	for locker := range uint64(manyLockers) {
		key := kindtest.LockerKey(new(lockerPayment(kindtest.Lock, address(1), address(1), locker, 0, 0, 0).Purchase))
		want, exists := w.models[0].Record(key, w.models[0].slot)
		proof, proven := w.ledger.ProveRecord(key)
		if got, _ := proof.Path.Verify(&state, key); proven != exists || !reflect.DeepEqual(got, want) || proven && state.Root(proof.AccountsRoot) != root {
			t.Fatalf("the proof of locker %d shows %v, want %v", locker, got, want)
		}
	}
	if total := w.ledger.Total(); total != w.opening.Supply() {
		t.Fatalf("available and held money add up to %d", total)
	}
}

func TestExpiredRecordsAreAbsentAtOnceAndSweptAtABoundedRate(t *testing.T) {
	const lockers = 2048 + 5144 + 6144 + 5
	l := ledger.New(richOpening(1), new(chain.Governance))
	receipts := make([]chain.Receipt, lockers)
	for i := range receipts {
		receipts[i] = new(lockerPayment(kindtest.Lock, address(1), address(1), uint64(i), 2, 0, now)).Unexecuted()
	}
	l.Finalize(l.Execute(l.Base(), nil, now, receipts, nil))
	at := l.Base()
	for i, held := range []chain.Amount{lockers, 5144 + 6144 + 5, 6144 + 5, 5, 0} {
		at = l.Execute(at, nil, now+1+chain.Slot(i), receipts[:[]int{0, 9000, 2001, 0, 0}[i]], nil)
		_, exists := l.Record(at, kindtest.LockerKey(&receipts[lockers-1].Purchase))
		if got := l.Standing(at, address(1)).Held; got != held || exists != (i == 0) {
			t.Fatalf("after %d slots %d is held, and the last locker exists is %v", i+1, got, exists)
		}
	}
}

func TestRecordsBeyondTheFreeShareTieUpReservesAndTakeNothing(t *testing.T) {
	const reserve, crowded = 30, 2 << 30
	l := ledger.New(opening(2).Crowded(crowded), &chain.Governance{Reserve: reserve})
	locker := func(action kindtest.Action, number uint64, padding uint8) chain.Receipt {
		return new(lockerPayment(action, address(1), address(1), number, 0, padding, now)).Unexecuted()
	}
	at := l.Base()
	for _, step := range []struct {
		name    string
		receipt chain.Receipt
		reason  chain.Reason
		balance chain.Amount
	}{
		{"a small record is free", locker(kindtest.Lock, 0, 0), 0, 99},
		{"a large one needs one reserve", locker(kindtest.Lock, 1, 255), 0, 98},
		{"which cannot be spent", payment(1, 2, 69, 1010), chain.StorageReserve, 98},
		{"unlike the rest", payment(1, 2, 58, 1010), 0, 40},
		{"a second reserve is too much", locker(kindtest.Lock, 2, 255), chain.StorageReserve, 40},
		{"removing the record frees the first", locker(kindtest.Unlock, 1, 0), 0, 41},
		{"and all can be spent", payment(1, 2, 41, 1010), 0, 0},
	} {
		receipts := []chain.Receipt{step.receipt}
		at = l.Execute(at, nil, now, receipts, nil)
		if balance, _ := l.Balance(at, address(1)); receipts[0].Reason != step.reason || balance != step.balance {
			t.Fatalf("%s: %v for %v leaves %d", step.name, receipts[0].Outcome, receipts[0].Reason, balance)
		}
	}
}

func TestTheFreeShareCanHalveWithinAPartialBlock(t *testing.T) {
	const fourKiBFree = 13<<27 - 1 // for one more byte
	l := ledger.New(opening(2).Crowded(fourKiBFree), &chain.Governance{Reserve: 1000})
	var receipts []chain.Receipt
	for i := range 2 {
		receipts = append(receipts, new(lockerPayment(kindtest.Lock, address(i+1), address(i+1), uint64(i), 0, 255, now)).Unexecuted())
	}
	if l.Execute(l.Base(), nil, now, receipts, nil); receipts[0].Outcome != chain.Paid || receipts[1].Reason != chain.StorageReserve {
		t.Errorf("the first is %v, and the second %v", receipts[0].Outcome, receipts[1].Outcome)
	}
}

func TestAnotherAccountCannotGrowARecordForFree(t *testing.T) {
	l := ledger.New(opening(2).Crowded(2<<30), &chain.Governance{Reserve: 1000})
	receipts := []chain.Receipt{
		new(lockerPayment(kindtest.Lock, address(1), address(1), 0, 0, 0, now)).Unexecuted(),
		new(lockerPayment(kindtest.Take, address(2), address(1), 0, 0, 255, now)).Unexecuted(),
	}
	if l.Execute(l.Base(), nil, now, receipts, nil); receipts[0].Outcome != chain.Paid || receipts[1].Reason != chain.StorageReserve {
		t.Errorf("the small record is %v, and its growth %v", receipts[0].Outcome, receipts[1].Outcome)
	}
}

// withLockers returns a ledger whose first account holds 1 in each of so many records, for ten seconds.
func withLockers(o *ledger.Opening, lockers int) *ledger.Ledger {
	l, receipts := ledger.New(o, new(chain.Governance)), make([]chain.Receipt, lockers)
	for i := range receipts {
		receipts[i] = new(lockerPayment(kindtest.Lock, address(1), address(1), uint64(i), 11, 0, now)).Unexecuted()
	}
	l.Finalize(l.Execute(l.Base(), nil, now, receipts, nil))
	return l
}

func TestASuccessorInheritsRecordsAndLetsThemExpire(t *testing.T) {
	var data bytes.Buffer
	o := opening(2)
	parent := withLockers(o, 7)
	manifest, _, err := parent.Bequeath(parent.Base(), new(chain.Governance), &data)
	if err != nil {
		t.Fatal(err)
	}
	root, _ := manifest.Root(chain.Hash{})
	inheritance, err := ledger.ReadInheritance(o, &chain.ParentChain{Ledger: root}, data.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	l := inheritance.Ledger()
	for slot, held := range map[chain.Slot]chain.Amount{now + 19: 7, now + 20: 0} {
		at := l.Execute(l.Base(), nil, slot, nil, nil)
		if balance, _ := l.Balance(at, address(1)); l.Standing(at, address(1)).Held != held || balance != 100-held {
			t.Errorf("in slot %d the balance is %d, want %d", slot, balance, 100-held)
		}
	}
}

func FuzzSegment(f *testing.F) {
	o := opening(2)
	image := withLockers(o, 20).Capture()
	var piece []byte
	for range image.Manifest().Pieces {
		piece, _ = image.AppendNext(nil, new(sync.Mutex))
	}
	f.Add(piece)
	f.Add(piece[1:])
	for _, at := range []int{0, 4, len(piece) - 1} { // a deadline, the length of a key, and the bits
		changed := bytes.Clone(piece)
		changed[at]++
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m := image.Manifest()
		if err := m.CheckPiece(o, len(m.Pieces)-1, data); (err == nil) != bytes.Equal(data, piece) {
			t.Fatalf("the check gave %v", err)
		}
	})
}

func TestTheOperatorsSetTheLimitOnRecords(t *testing.T) {
	const limit, lockers = 1 << 20, 4000 // Each takes over 300 bytes.
	fill := func(l *ledger.Ledger, first uint64) (paid int) {
		receipts := make([]chain.Receipt, lockers)
		for i := range receipts {
			receipts[i] = new(lockerPayment(kindtest.Lock, address(1), address(1), first+uint64(i), 0, 255, now)).Unexecuted()
		}
		l.Finalize(l.Execute(l.Base(), nil, now, receipts, nil))
		return slices.IndexFunc(append(receipts, chain.Receipt{}), func(r chain.Receipt) bool { return r.Outcome != chain.Paid })
	}
	terms := chain.Genesis{BeginsIn: 5, RecordLimit: limit, Operators: []chain.PublicKey{operator.Public()}}
	l := ledger.New(richOpening(1), terms.OpeningGovernance())
	if paid, stored := fill(l, 0), l.Standing(l.Base(), address(1)).Stored; paid == lockers || stored < limit || stored > limit+2048 {
		t.Fatalf("%d records take %d bytes", paid, stored)
	}
	for version, want := range []int{4: 0, 5: lockers}[4:] {
		act := &chain.Act{Deadline: chain.Never - 1, Change: &chain.SetRecordLimit{Limit: 64 * limit}}
		act.Approve(operator)
		receipts := []chain.Receipt{act.Payment(0, now.Second()+1).Unexecuted()}
		l.Finalize(l.Execute(l.Base(), &chain.Committee{Protocol: chain.Protocol(4 + version)}, now, receipts, nil))
		if paid := fill(l, uint64(1+version)*lockers); paid != want {
			t.Errorf("after the act in version %d, %d more records fit", 4+version, paid)
		}
	}
}
