package validator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/replica"
)

func TestHistoryOutlivesEveryDiskThatHeldIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		// The chain is so long that an empty validator is sent a snapshot, and not the blocks.
		past, dir := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, chain.SlotAt(time.Now().Add(-time.Hour))), t.TempDir()
		first := past.Purchase(0, 1, chain.Unit)
		node := past.NewNodeIn(filepath.Join(dir, "0"), replica.Options{})
		node.Seal(false, nil, past.Signed(first)...)
		for range 200 * chain.PartialsPerBlock {
			if whole := node.Seal(false, nil); whole.Closes {
				node.LockAt(whole.Seq)
			}
		}
		node.LockAt(node.Head().Header.Seq)
		if err := errors.Join(node.Store.Close(), os.CopyFS(filepath.Join(dir, "1"), os.DirFS(filepath.Join(dir, "0")))); err != nil {
			t.Fatal(err)
		}
		n := newNetworkIn(t, dir, 3)
		for _, v := range []int{2, 1, 0} {
			if v != 2 {
				n.stop(v)
				if err := os.RemoveAll(n.members[v].dir); err != nil {
					t.Fatal(err)
				}
				n.start(v)
			}
			n.pay(v, v)
			n.eventually(func() error {
				var answer api.Payment
				err := n.members[v].Call(t.Context(), api.MethodPayment, api.PaymentParams{ID: past.ID(first)}, &answer)
				if err == nil && answer.State != api.StateFinal {
					t.Fatalf("validator %d says that a final payment is %s", v, answer.State)
				}
				return err
			})
		}
		n.stop(0)
		if summary, err := verify.Folder(t.Context(), n.Genesis, n.members[0].dir, verify.Range{}); err != nil || summary.Payments < 4 {
			t.Errorf("got %+v and %v", summary, err)
		}
	})
}

func TestAStoppingValidatorAnswersThoseAtItsDoor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) { stopWithACrowdAtTheDoor(t, newNetwork(t, 3)) })
}

// Only on the real clock can the stop fall in the middle of the work, and only a real socket is reset if it is closed unread.
func TestAStoppingValidatorAnswersThoseAtItsDoorOnTheRealClock(t *testing.T) {
	stopWithACrowdAtTheDoor(t, newRealNetwork(t, t.TempDir(), 3))
}

func TestAStoppingValidatorRefusesWithoutHolding(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(1, 1)
		n.Slot = chain.SlotAt(time.Now())
		send := func() error {
			return n.members[1].Call(t.Context(), api.MethodSend, api.SendParams{Payment: n.sign(n.Purchase(0, 1, 1), 1).Append(nil)}, new(api.Payment))
		}
		// The validator stays until this one is locked.
		if err := send(); err != nil {
			t.Fatal(err)
		}
		n.members[1].cancel()
		time.Sleep(time.Microsecond)
		began := time.Now()
		if refusal, ok := errors.AsType[*api.Error](send()); !ok || refusal.Code != api.CodeCutOff || time.Since(began) > time.Millisecond {
			t.Errorf("got %v after %v", refusal, time.Since(began))
		}
	})
}

func stopWithACrowdAtTheDoor(t *testing.T, n *network) {
	for v := range 3 {
		n.pay(v, v)
	}
	type outcome struct {
		id     chain.ID
		result []byte
		err    error
	}
	const inFlight = 64
	outcomes := make(chan outcome, inFlight)
	var stopping, closed atomic.Bool
	send := func(payment *chain.Payment) {
		n.members[1].Go(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, func(result []byte, err error) {
			// Noted on arrival: signing is slow, and the loop below may get here after the validator has gone.
			if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeCutOff && stopping.Load() {
				closed.Store(true)
			}
			outcomes <- outcome{payment.ID, result, err}
		})
	}
	n.Slot = chain.SlotAt(time.Now().Add(chain.MaxLifetime - chain.DefaultLifetime - 5*time.Second))
	for range inFlight {
		send(n.sign(n.Purchase(0, 1, 1), 1))
	}
	// The door stays crowded from before the stop until it has closed.
	var accepted []chain.ID
	for waiting := inFlight; waiting > 0; waiting-- {
		o := <-outcomes
		if refusal, ok := errors.AsType[*api.Error](o.err); !ok || !refusal.Refused() {
			if err := client.Decode(o.result, new(api.Payment)); err != nil {
				t.Fatalf("a payment was neither accepted nor refused: %v", errors.Join(o.err, err))
			}
			if accepted = append(accepted, o.id); len(accepted) == 4*inFlight {
				stopping.Store(true)
				n.members[1].cancel()
			}
		}
		// It is signed first, since nobody can answer a send that leaves after the validator has gone.
		if next := n.sign(n.Purchase(0, 1, 1), 1); !closed.Load() {
			send(next)
			waiting++
		}
	}
	n.stop(1)
	for _, id := range accepted {
		n.eventually(func() error {
			var answer api.Payment
			err := n.members[0].Call(t.Context(), api.MethodPayment, api.PaymentParams{ID: id}, &answer)
			if err == nil && answer.State != api.StateFinal {
				err = fmt.Errorf("an accepted payment is %s", answer.State)
			}
			return err
		})
	}
}
