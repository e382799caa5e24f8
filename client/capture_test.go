package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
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
