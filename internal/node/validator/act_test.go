package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
	"kestrel/internal/protocol/admission"
)

func TestActsOnARunningChain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
		defer cancel()
		var clients []*client.Client
		for _, m := range n.members {
			clients = append(clients, must(client.Connect(ctx, client.Config{DialContext: n.net.Dialer(nil), URLs: []string{m.url}, Patience: patience})))
			defer clients[len(clients)-1].Close()
		}
		n.Slot = chain.SlotAt(time.Now())
		issuer, key := n.Address(0), n.AccountKeys[0]
		setCap := &chain.SetCap{Issuer: issuer, Cap: 1000 * chain.Unit}
		expectRefusal := func(act *chain.Act, code api.Code, words string) {
			t.Helper()
			_, err := clients[0].Submit(ctx, act)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || !strings.Contains(refusal.Message, words) {
				t.Fatalf("got %v, want code %d and %q", err, code, words)
			}
		}
		expectRefusal(n.Act(0, setCap, n.OperatorKeys[:2]...), api.CodeActUnauthorized, "2 of the 4 operators have signed it, and it needs 3")
		expectRefusal(n.Act(0, setCap, n.OperatorKeys[0], n.OperatorKeys[1], key), api.CodeActUnauthorized, "is not an operator's")
		// A stranger learns nothing of which validators are ready.
		move := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: n.Network.Network.Protocol}}
		for v := range chain.Validator(3) {
			move.Edits = append(move.Edits, chain.Edit{Kind: chain.MoveValidator, Validator: v, Address: fmt.Sprintf("192.0.2.%d:1", v)})
		}
		expectRefusal(n.Act(0, move, key), api.CodeActUnauthorized, "is not an operator's")
		expectRefusal(n.Act(0, move), api.CodeActNotAllowed, "it would halt the chain")
		forged := n.Act(0, setCap)
		forged.Approvals[1].Signature[0]++
		expectRefusal(forged, api.CodeBadSignature, "did not sign this act")
		must(clients[0].Submit(ctx, n.Act(0, setCap)))
		expectRefusal(n.Act(0, &chain.Issue{Issuer: issuer, To: issuer, Amount: setCap.Cap + 1}, key), api.CodeActNotAllowed, "exceed the cap")

		// One issue races through every lane, and is then sent again.
		issue := n.Act(0, &chain.Issue{Issuer: issuer, To: issuer, Amount: 500 * chain.Unit}, key)
		var racers sync.WaitGroup
		var receipts atomic.Int32
		for _, c := range clients {
			racers.Go(func() {
				if _, err := c.Submit(ctx, issue); err == nil {
					receipts.Add(1)
				} else if !errors.Is(err, chain.ErrActRepeated) {
					t.Error(err)
				}
			})
		}
		if racers.Wait(); receipts.Load() == 0 {
			t.Error("nobody got the issue's receipt")
		}
		// More than the whole genesis can now be paid.
		n.eventually(func() error {
			purchase, err := clients[1].Prepare(client.Order{Payer: issuer, Payee: n.Address(1), Amount: 400 * chain.Unit})
			if err == nil {
				_, err = clients[1].Pay(ctx, key, purchase, chain.Final)
			}
			return err
		})
		for _, c := range clients[1:] { // The second is told by a lane that the version has been used.
			_, err := c.Submit(ctx, n.Act(1, &chain.Redeem{Issuer: issuer, Amount: 200 * chain.Unit}, key))
			if decline, ok := errors.AsType[*client.DeclinedError](err); !ok || decline.Receipt.Reason != chain.InsufficientFunds {
				t.Errorf("redeeming more than the balance: %v", err)
			}
		}
		last := must(clients[1].Submit(ctx, n.Act(2, &chain.Redeem{Issuer: issuer, Amount: 199 * chain.Unit}, key)))

		n.eventually(func() error {
			summary, err := verify.Run(ctx, n.Genesis, verify.Source{Network: n.Genesis.Network, Block: clients[1].Block, Final: last.Block}, verify.Range{})
			if err == nil && (summary.Issued != 500*chain.Unit || summary.Redeemed != 199*chain.Unit || summary.Supply != 501*chain.Unit) {
				t.Errorf("the chain adds up to %+v", summary)
			}
			return err
		})
	})
}

// Anyone can sign an act with a hundred keys of their own.
func TestAnActWaitsForItsCheckAsAllItsSignatures(t *testing.T) {
	n, d := chaintest.NewNetworkIn(chain.LatestProtocol, 1, chain.MaxOperators, 0), stoppedDoor(new(time.Minute), 0)
	d.widenWindow()
	payment, refused := n.Wrap(n.Act(0, &chain.SetReserve{}, n.AccountKeys...)), 0
	for range maxAtDoor/chain.MaxOperators + 1 {
		d.Enter(admission.Caller{Payment: payment, Reply: func(api.Acceptance, *api.Error) { refused++ }}, math.MaxInt64, 0)
	}
	if refused != 1 {
		t.Errorf("%d acts were refused, want the one beyond %d signatures", refused, maxAtDoor)
	}
}

func TestAnActIsTooLateOnlyOnceTheLockedChainHasPassedItsDeadline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		conn := must(client.DialWith(t.Context(), n.members[0].url, client.Config{DialContext: n.net.Dialer(nil)}))
		defer conn.Close()
		n.Slot = chain.SlotAt(time.Now())
		act := n.Act(0, &chain.SetReserve{Reserve: 1})
		act.Deadline, act.Approvals = chain.ExpiryAt(time.Now().Add(2*time.Second)), nil
		for _, key := range n.OperatorKeys {
			act.Approve(key)
		}
		time.Sleep(time.Until((act.Deadline.LastSlot() + 1).Start()))
		for _, want := range []api.Code{api.CodeUnsettled, api.CodeActTooLate} {
			err := conn.Call(t.Context(), api.MethodSend, api.SendParams{Payment: n.Wrap(act).Append(nil)}, nil)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != want {
				t.Errorf("got %v, want code %d", err, want)
			}
			time.Sleep(time.Second)
		}
	})
}
