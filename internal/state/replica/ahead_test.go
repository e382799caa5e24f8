package replica_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

// A relayed is a validator, and a read node that follows it.
type relayed struct {
	*chaintest.Network
	validator, reader *chaintest.Node
	random            *rand.Rand
}

const relayedAccounts = 500

func newRelayed(t testing.TB) *relayed {
	network := crowdedNetwork(t, relayedAccounts)
	return &relayed{network, network.NewNode(replica.Options{}), network.NewNode(replica.Options{SideBySide: parallel.For}), rand.New(rand.NewPCG(7, 8))}
}

func (r *relayed) subBlocks(payments int) []*chain.SubBlock {
	return randomSubBlocks(r.Network, r.random, relayedAccounts, payments)
}

// plan has the validator execute sub-blocks ahead, and returns what it would pass on.
func (r *relayed) plan(subs []*chain.SubBlock) [][]byte {
	for r.validator.Expect(0, r.Slot, subs, unprepared(subs)); r.validator.Speculator.Busy(); {
		r.validator.Speculator.Step()
	}
	return bytesOf(r.validator.Ahead.Latest().Runs)
}

func (r *relayed) tell(runs [][]byte) {
	r.reader.ExecuteAhead(r.reader.Head().Header.Hash, r.Slot, runs)
}

// ahead returns how many runs of its head's child the read node has executed.
func (r *relayed) ahead() int {
	if b := r.reader.Ahead.Latest(); b.Parent == r.reader.Head().Header.Hash {
		return len(b.Runs)
	}
	return 0
}

// sign makes the validator's next partial block, and returns its runs.
func (r *relayed) sign(subs []*chain.SubBlock) (*replica.Executed, [][]byte) {
	signed := executeAndAdopt(r.validator, r.Slot, subs, unprepared(subs))
	if signed.Header.Closes {
		r.Slot++
	}
	return signed, bytesOf(r.validator.Runs(&signed.Frame))
}

func (r *relayed) verify(h *chain.Header, runs [][]byte) (*replica.Executed, error) {
	frame, err := replica.InRuns(h, runs)
	if err != nil {
		return nil, err
	}
	return r.reader.VerifyDecoded(r.reader.Head(), frame)
}

// adopt fails unless the read node has come to what the validator signed, and can pass that on.
func (r *relayed) adopt(t testing.TB, signed, got *replica.Executed, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	r.reader.Adopt(got)
	r.reader.Show(got.Header.Seq)
	if !reflect.DeepEqual(got.Frame, signed.Frame) || !bytes.Equal(r.reader.AppendFrame(nil, &got.Frame), r.validator.AppendFrame(nil, &signed.Frame)) {
		t.Fatalf("partial block %d differs", got.Header.Seq)
	}
	for i := range relayedAccounts {
		want, _, _ := r.validator.Account(laterAddress(i), chain.Provisional)
		if account, _, _ := r.reader.Account(laterAddress(i), chain.Provisional); account != want {
			t.Fatalf("after partial block %d an account is %+v, want %+v", got.Header.Seq, account, want)
		}
	}
}

func (r *relayed) relay(t testing.TB, subs []*chain.SubBlock) {
	t.Helper()
	signed, runs := r.sign(subs)
	got, err := r.verify(&signed.Header, runs)
	r.adopt(t, signed, got, err)
}

func bytesOf(runs []receiptblock.Run) (all [][]byte) {
	for _, run := range runs {
		all = append(all, run.Bytes)
	}
	return all
}

func TestAReadNodeExecutesRunsAheadAndShowsNothingOfThem(t *testing.T) {
	r := newRelayed(t)
	for _, payments := range []int{1024, 1025, 1500, 2048, 3000, 2000} {
		subs := r.subBlocks(payments)
		before, _, _ := r.reader.Account(laterAddress(0), chain.Provisional)
		r.tell(r.plan(subs[:len(subs)*2/3]))
		r.tell(r.plan(subs))
		if after, _, _ := r.reader.Account(laterAddress(0), chain.Provisional); after != before || r.ahead() != payments/512*2 {
			t.Fatalf("of %d payments, %d runs were executed ahead, and an account went from %v to %v", payments, r.ahead(), before, after)
		}
		signed, runs := r.sign(subs)
		clear(runs[:r.ahead()]) // So these cannot be read again.
		runs[0] = make([]byte, 20*payments)
		got, err := r.verify(&signed.Header, runs)
		r.adopt(t, signed, got, err)
		r.validator.LockAt(signed.Header.Seq)
		r.reader.LockAt(signed.Header.Seq)
	}
	if r.reader.Restart(); r.reader.Head().Header != r.validator.Head().Header {
		t.Error("the read node's disk has another chain")
	}
}

func TestRunsAheadAlsoServeAFrameThatComesWhole(t *testing.T) {
	r := newRelayed(t)
	subs := r.subBlocks(1300)
	r.tell(r.plan(subs))
	first := &r.reader.Ahead.Latest().Runs[0].Bytes[0]
	signed, _ := r.sign(subs)
	frame, err := r.reader.DecodeFrame(r.validator.AppendFrame(nil, &signed.Frame))
	if err != nil {
		t.Fatal(err)
	}
	got, err := r.reader.VerifyDecoded(r.reader.Head(), frame)
	if r.adopt(t, signed, got, err); &r.reader.Runs(&got.Frame)[0].Bytes[0] != first {
		t.Error("they were not used")
	}
}

func TestRunsThatNobodySignsCostOnePartialBlockInTen(t *testing.T) {
	r := newRelayed(t)
	var wasted []int
	for range 21 {
		r.tell(r.plan(r.subBlocks(1100)))
		if r.ahead() > 0 {
			wasted = append(wasted, int(r.reader.Head().Header.Seq))
		}
		r.relay(t, r.subBlocks(1100))
	}
	if !slices.Equal(wasted, []int{0, 10, 20}) {
		t.Errorf("it executed ahead of %v", wasted)
	}
}

func TestAQuietChainExecutesLittleAhead(t *testing.T) {
	r := newRelayed(t)
	subs := r.subBlocks(6000)
	if r.tell(r.plan(subs)); r.ahead() != 16 {
		t.Errorf("%d runs were executed", r.ahead())
	}
	r.relay(t, subs)
}

func TestRunsAheadDoNotExcuseAFalseHeader(t *testing.T) {
	for name, spoil := range map[string]func(*chain.Header){
		"receipts": func(h *chain.Header) { h.Receipts[0]++ },
		"signers":  func(h *chain.Header) { h.Contents[31]++ },
		"slices":   func(h *chain.Header) { h.Extension[0]++ },
		"count":    func(h *chain.Header) { h.Count-- },
	} {
		r := newRelayed(t)
		subs := r.subBlocks(1024)
		r.tell(r.plan(subs))
		signed, runs := r.sign(subs)
		header := signed.Header
		spoil(&header)
		if _, err := r.verify(&header, runs); err == nil {
			t.Errorf("false %s passed", name)
		}
		got, err := r.verify(&signed.Header, runs)
		r.adopt(t, signed, got, err)
	}
}

// A leaf does not say who signed, so runs with other signers have the true root.
func TestRunsAheadWithAFalseSignerAreNotKept(t *testing.T) {
	for _, whole := range []bool{false, true} {
		r := newRelayed(t)
		subs := r.subBlocks(600)
		expired := &subs[0].Payments[0] // It is void whoever signs.
		expired.Expiry = r.Slot.Second() - 100
		expired.ID, expired.Signer = r.ID(expired.Purchase), laterAddress(1)
		r.tell(r.plan(slices.Concat([]*chain.SubBlock{new(*subs[0])}, subs[1:])))
		expired.Signer = chain.Address{}
		signed, runs := r.sign(subs)
		frame, err := replica.InRuns(&signed.Header, runs)
		if whole {
			frame, err = r.reader.DecodeFrame(r.validator.AppendFrame(nil, &signed.Frame))
		}
		if err != nil || r.ahead() == 0 {
			t.Fatal("nothing was staged:", err)
		}
		got, err := r.reader.VerifyDecoded(r.reader.Head(), frame)
		r.adopt(t, signed, got, err)
	}
}

// FuzzRunsAhead damages the runs that come ahead, and then those that come with the header. The true partial block must still pass, and no other.
func FuzzRunsAhead(f *testing.F) {
	r := newRelayed(f)
	subs := r.subBlocks(700)
	signed, runs := r.sign(subs)
	f.Add(uint8(0), uint16(0), []byte{}, uint64(0))
	f.Add(uint8(0), uint16(0), []byte{9}, uint64(0))
	f.Add(uint8(1), uint16(3), []byte{0xff, 0xff, 0xff, 1}, uint64(0))
	f.Add(uint8(2), uint16(900), []byte{1}, uint64(1<<63))
	f.Fuzz(func(t *testing.T, run uint8, at uint16, damage []byte, later uint64) {
		r.reader = r.NewNode(replica.Options{})
		damaged, i := slices.Clone(runs), int(run)%len(runs)
		damaged[i] = bytes.Clone(runs[i])
		copy(damaged[i][int(at)%len(runs[i]):], damage)
		r.reader.ExecuteAhead(signed.Header.Parent, signed.Header.Slot+chain.Slot(later), damaged)
		if got, err := r.verify(&signed.Header, damaged); err == nil && chain.ReceiptsRoot(got.Receipts) != signed.Header.Receipts {
			t.Fatal("false receipts passed")
		} else if err != nil && !errors.Is(err, chain.ErrMalformed) {
			t.Fatal(err)
		}
		r.reader = r.NewNode(replica.Options{})
		r.reader.ExecuteAhead(signed.Header.Parent, signed.Header.Slot+chain.Slot(later), damaged)
		got, err := r.verify(&signed.Header, runs)
		r.adopt(t, signed, got, err)
	})
}
