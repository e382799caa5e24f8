package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestACaptureDoesNotBuildOnAStepThatIsThenRevoked(t *testing.T) {
	for name, capture := range map[string]client.Capture{
		"all":                  {All: true},
		"more than it left":    {Amount: 100},
		"the step's reference": {Amount: 100, Reference: "step"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startIn(t, chain.LatestProtocol, 1).withoutHedging()
			node, revoked := f.Nodes[0], make(chan struct{})
			hold, err := f.Purchase(0, 1, 100).WithSale(chain.Sale{HoldUntil: f.Slot.Second() + 100})
			must(t, err)
			step := f.Purchase(1, 1, 40)
			step.Reference, capture.Hold = "step", f.ID(hold)
			step, err = step.WithCapture(chain.Capture{Hold: capture.Hold, From: hold.Payer, KeepOpen: true})
			must(t, err)
			kept := node.Finalize(hold)
			node.Propose(step)
			time.AfterFunc(300*time.Millisecond, func() {
				node.Fork(kept.Header.Seq)
				node.Finalize()
				close(revoked)
			})
			node.Intercept(func(p *chain.Payment, r reply) {
				<-revoked
				r(api.Acceptance{Lane: p.Lane, LastSlot: node.Finalize(p.Purchase).Header.Slot}, nil)
			})
			_, err = f.Capture(f.ctx, f.AccountKeys[1], nil, capture, chain.Final)
			must(t, err)
			equal(t, f.has(f.Address(1)), chaintest.Funds+100)
		})
	}
}

func (f *fixture) placeHold() chain.ID {
	hold, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: f.Address(1), Amount: 100, HoldFor: time.Hour})
	must(f.t, err)
	_, err = f.pay(hold, chain.Final)
	must(f.t, err)
	return hold.ID()
}

func TestAStepsReferenceMustHaveOnlyOneForm(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		step := client.Capture{Hold: f.placeHold(), Amount: 1, KeepOpen: true, Reference: "night 1 "}
		_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, step, chain.Final)
		equal(t, errors.Is(err, client.ErrCaptureRefused), true)
	})
}

func TestACaptureAtSealedWaitsForTheSealOfANo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{}) // It never seals.
		hold := f.placeHold()
		_, err := f.Release(f.ctx, f.AccountKeys[1], nil, hold, chain.Final)
		must(t, err)
		_, err = f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Sealed)
		if !errors.Is(err, client.ErrNotSealed) || errors.Is(err, client.ErrHoldClosed) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASealedCaptureIsRepeatedAfterTheNodesHavePrunedIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 8, rpc.Limits{})
		all := client.Capture{Hold: f.placeHold(), All: true}
		first, err := f.Capture(f.ctx, f.AccountKeys[1], nil, all, chain.Final)
		must(t, err)
		f.skip(day)
		index := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			step := api.IndexedPayment{Receipt: first.Receipt, Hold: new(api.HoldStatus)}
			_ = step.Level.UnmarshalText([]byte(r.FormValue("level")))
			_ = json.MarshalWrite(w, api.HoldAnswer{Payment: step, Steps: []api.IndexedPayment{step}})
		}))
		defer index.Close()
		again, err := f.Capture(f.ctx, f.AccountKeys[1], &client.Index{URL: index.URL, HTTP: f.net.Client()}, all, chain.Sealed)
		must(t, err)
		equal(t, again.ID, first.ID)
		equal(t, again.Level, chain.Sealed)
	})
}
