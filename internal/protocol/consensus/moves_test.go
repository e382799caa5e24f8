package consensus

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

func TestAFloodOfMovesGetsOnlyTheLanesShareAndHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	n, share, nonce := c.nodes[0], lane.MovesPerBeat/4, uint64(0)
	// A lane does not look at signatures, and these payments are never cut.
	change := func(kind func(chain.Purchase) (chain.Purchase, error), payer int) *chain.Payment {
		nonce++
		terms, err := kind(chain.Purchase{Payer: chain.Address{byte(payer), byte(payer >> 8)}, Payee: c.Address(1), Expiry: c.payment(n.Self).Expiry})
		c.check(err)
		return &chain.Payment{Purchase: terms, Lane: n.Self, Nonce: nonce, ID: c.ID(terms)}
	}
	flood := func(payment func(i int) *chain.Payment) int {
		before := n.Waiting()
		for i := range 2 * share {
			_, refusal := n.Admit(payment(i))
			c.expect(refusal == nil || refusal.Code == api.CodeOverloaded && refusal.Refused(), "got %v", refusal)
		}
		return n.Waiting() - before
	}
	for beat := range 2 {
		replayed := change(chain.Purchase.SettingHome, 1)
		for _, step := range []struct {
			name    string
			payment func(int) *chain.Payment
			want    int
		}{
			{"replays of one move", func(int) *chain.Payment { return replayed }, 1},
			{"one keeper's removals", func(int) *chain.Payment { return change(chain.Purchase.RemovingFromHome, 2) }, share/2 - 1},
			{"other payers' moves", func(i int) *chain.Payment { return change(chain.Purchase.SettingHome, 3+i) }, share / 2},
			{"admissions", func(int) *chain.Payment { return change(chain.Purchase.AdmittingToHome, 2) }, 2 * share},
		} {
			got := flood(step.payment)
			c.expect(got == step.want, "in beat %d the lane took %d of %s, want %d", beat, got, step.name, step.want)
		}
		c.pay(n)
		n.Now += chain.PartialInterval
	}
}
