package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/clienttrace"
	"kestrel/internal/lab/memnet"
)

func TestAPaymentFetchesOneProofWithoutPolling(t *testing.T) {
	for _, level := range []chain.Level{chain.Provisional, chain.Locked, chain.Final} {
		memnet.Run(t, level.String(), func(t *testing.T) {
			f := start(t, 1)
			f.Nodes[0].Finalize()
			finalized := make(chan struct{})
			f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
				r(api.Acceptance{LastSlot: chain.SlotAt(time.Now()) + 9}, nil)
				time.AfterFunc(100*time.Millisecond, func() {
					f.Nodes[0].Propose(p.Purchase)
					time.Sleep(800 * time.Millisecond)
					f.Nodes[0].Finalize()
					close(finalized)
				})
			})
			var questions, proofs int
			ctx := clienttrace.With(f.ctx, &clienttrace.Hooks{Ask: func(int, api.PaymentParams) func(*api.Payment, error) {
				return func(answer *api.Payment, _ error) {
					if questions++; answer.Proof != nil {
						proofs++
					}
				}
			}})
			_, err := f.Pay(ctx, f.AccountKeys[0], f.prepare(7, 0), level)
			must(t, err)
			equal(t, [2]int{questions, proofs}, [2]int{min(int(level), 2), 1})
			<-finalized
		})
	}
}
