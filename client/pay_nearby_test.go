package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/clienttrace"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// The first node takes no send. The second has the purchase final 100 ms after its acceptance.
func TestAProofComesFromTheNearestReadNodeUnlessThatCannotHelp(t *testing.T) {
	const ms, never, near, far = time.Millisecond, time.Hour, 0, 1
	for name, c := range map[string]struct {
		stale, frozen     bool
		acceptance, level time.Duration // level is when the near node has caught up
		from              int
		within            time.Duration
	}{
		"it is current":                         {level: 120 * ms, from: near, within: 200 * ms},
		"it is stale, and the way out is clear": {stale: true, level: never, from: far, within: 200 * ms},
		"it catches up behind a full link":      {stale: true, acceptance: 120 * ms, level: 2500 * ms, from: near, within: 2600 * ms},
		"it stands still behind a full link":    {stale: true, acceptance: 120 * ms, level: never, from: far, within: 4000 * ms},
		"it claims to be current, and lags":     {level: never, from: far, within: 2200 * ms},
		"it is frozen":                          {frozen: true, level: never, from: far, within: 200 * ms},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 2)
			f.Nodes[far].Finalize()
			f.Nodes[near].Follow(f.Nodes[far].Node)
			cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[near].URL)
			f.reconnect(client.Config{URLs: []string{cord.URL, f.Nodes[far].URL}, NoHedging: !c.stale && !c.frozen})
			purchase, sends := f.prepare(7, 50*time.Second), 0
			f.Nodes[near].Intercept(func(_ *chain.Payment, r reply) {
				f.Nodes[near].SetHealth(true, c.stale)
				if r(api.Acceptance{}, api.Refusef(api.CodeCutOff, "")); c.frozen {
					time.AfterFunc(ms/2, cord.Cut)
				}
			})
			f.Nodes[far].Intercept(func(p *chain.Payment, r reply) {
				sends++
				time.AfterFunc(max(c.acceptance, 5*ms), func() {
					r(api.Acceptance{LastSlot: p.Expiry.LastSlot()}, nil)
					time.Sleep(100 * ms)
					f.Nodes[far].Propose(p.Purchase)
					f.Nodes[far].Finalize()
				})
			})
			defer time.AfterFunc(c.level, func() { f.Nodes[near].Follow(f.Nodes[far].Node) }).Stop()
			var proofs [2]int
			ctx := clienttrace.With(f.ctx, &clienttrace.Hooks{Ask: func(node int, _ api.PaymentParams) func(*api.Payment, error) {
				return func(answer *api.Payment, _ error) {
					if answer.Proof != nil {
						proofs[node]++
					}
				}
			}})
			began := time.Now()
			_, err := f.Pay(ctx, slowSigner{f.AccountKeys[0]}, purchase, chain.Final)
			if must(t, err); proofs[c.from] == 0 || proofs[1-c.from] != 0 || sends != 1 || time.Since(began) > c.within {
				t.Errorf("it took %v and %d sends, with these proofs from near and far: %v", time.Since(began), sends, proofs)
			}
		})
	}
}

// A slowSigner lets what follows a refusal happen before the next send.
type slowSigner struct{ chain.PrivateKey }

func (s slowSigner) SignPayment(p *chain.Payment) error {
	time.Sleep(time.Millisecond)
	return s.PrivateKey.SignPayment(p)
}
