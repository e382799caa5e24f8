package consensus

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// A payment that a second chain accepted could execute in the first, since both have the same id and keys.
func TestEmptiedFoundersThatAreCutOffAcceptNoPayment(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.grow(7)
	c.wire = nil
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.isolate(c.nodes[:3]...)
	c.run(3 * time.Second)
	c.expect(c.nodes[0].Resume(recovery.Order{First: true}) != nil, "a second first start is obeyed")
	c.run(3 * time.Second)
	_, refusal := c.nodes[2].Admit(new(c.payment(2)))
	c.expect(refusal != nil, "a founder accepts a payment")
}
