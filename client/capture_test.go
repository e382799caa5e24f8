package client_test

import (
	"encoding/binary"
	"errors"
	"net/http"
	"strconv"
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

// The node hides the hold, and the index truly calls it open. Then an earlier call's attempt executes, just before the probe.
func TestACaptureThatAnEarlierCallMakesMeanwhileIsNotCalledANo(t *testing.T) {
	for name, indexCatchesUp := range map[string]bool{"the index has it": true, "the index still says open": false} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startIn(t, chain.LatestProtocol, 1).withoutHedging()
			node := f.Nodes[0]
			f.Slot = chain.SlotAt(time.Now())
			hold, err := f.Purchase(0, 1, 100).WithSale(chain.Sale{HoldUntil: f.Slot.Second() + 100})
			must(t, err)
			earlier, err := f.Purchase(1, 1, 40).WithCapture(chain.Capture{Hold: f.ID(hold), From: hold.Payer})
			must(t, err)
			placed := node.Finalize(hold).Header.Seq
			node.Intercept(func(p *chain.Payment, r reply) {
				r(api.Acceptance{Lane: p.Lane, LastSlot: node.Finalize(earlier, p.Purchase).Header.Slot}, nil)
			})
			index := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				answer := api.HoldAnswer{Payment: indexed(f.ID(hold), hold)}
				answer.Payment.Hold = &api.HoldStatus{State: api.HoldOpen}
				if seq, _ := strconv.ParseUint(r.FormValue("not_before"), 10, 64); seq > placed && indexCatchesUp {
					answer.Payment.Hold.State, answer.Steps = api.HoldCaptured, []api.IndexedPayment{indexed(f.ID(earlier), earlier)}
				}
				_ = json.MarshalWrite(w, answer)
			}))
			defer index.Close()
			f.hideAtOnlyNode(func(map[string]any) bool { return true })
			receipt, err := f.Capture(f.ctx, f.AccountKeys[1], &client.Index{URL: index.URL, HTTP: f.net.Client()}, client.Capture{Hold: f.ID(hold), Amount: 40}, chain.Final)
			equal(t, f.has(f.Address(1)), chaintest.Funds+40)
			if indexCatchesUp {
				must(t, err)
				equal(t, receipt.ID, f.ID(earlier))
			} else if closed, ok := errors.AsType[*client.HoldClosedError](err); !ok || closed.Status != nil {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestANodesWordAboutAHoldRefusesACaptureOnlyIfTheIndexAgrees(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithholding(t)
		f.Client = f.anotherClient()
		ctx, shop := client.ReadAs(f.ctx, f.AccountKeys[1]), f.AccountKeys[1]
		capture := client.Capture{Hold: f.placeHold(), Amount: 60}
		found, err := f.Records(ctx, chain.Final, chain.HoldKey(capture.Hold))
		must(t, err)
		binary.BigEndian.PutUint64(found.Records[0].Value, 10) // what is still held
		made, err := f.Capture(ctx, shop, nil, capture, chain.Final)
		must(t, err)
		f.connectTo(f.altering(api.MethodRecords, func(result any) any {
			result.(map[string]any)["records"] = found.Records
			return result
		}))
		again := func(status *api.HoldStatus, steps ...api.IndexedPayment) error {
			index := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				answer := api.HoldAnswer{Payment: indexed(capture.Hold, chain.Purchase{Payee: shop.Account()}), Steps: steps}
				answer.Payment.Hold = status
				_ = json.MarshalWrite(w, answer)
			}))
			defer index.Close()
			return errorOf(f.Capture(ctx, shop, &client.Index{URL: index.URL, HTTP: f.net.Client()}, capture, chain.Final))
		}
		for _, err := range []error{errorOf(f.Capture(ctx, shop, nil, capture, chain.Final)), again(&api.HoldStatus{State: api.HoldOpen, Held: 100})} {
			if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided {
				t.Errorf("got %v", err)
			}
		}
		equal(t, errors.Is(again(&api.HoldStatus{State: api.HoldOpen, Held: 10}), chain.ErrExceedsHold), true)
		must(t, again(&api.HoldStatus{State: api.HoldCaptured}, indexed(made.ID, made.Purchase)))
	})
}

func indexed(id chain.ID, paid chain.Purchase) api.IndexedPayment {
	return api.IndexedPayment{Receipt: api.Receipt{Receipt: chain.Receipt{ID: id, Purchase: paid, Outcome: chain.Paid}}, Level: chain.Final}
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
