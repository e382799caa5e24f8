package consensus

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

func TestAChangeThatLeavesNoMajorityReadyIsRefused(t *testing.T) {
	t.Parallel()
	addition := func(c *cluster, v chain.Validator) chain.Edit {
		return chain.Edit{Kind: chain.AddValidator, Validator: v, Key: c.NewValidatorKey().Public(), Address: "h:1"}
	}
	move := func(v chain.Validator) chain.Edit {
		return chain.Edit{Kind: chain.MoveValidator, Validator: v, Address: "h:1"}
	}
	type edits = []chain.Edit
	for name, test := range map[string]struct {
		size    int
		prepare func(c *cluster) edits
		refusal string // empty if the lane must take the act
	}{
		"three keys that nobody has loaded": {5, func(c *cluster) edits { return edits{c.Rekey(0), c.Rekey(1), c.Rekey(2)} }, "validator 0 has not loaded its new key"},
		"two such keys":                     {5, func(c *cluster) edits { return edits{c.Rekey(1), c.Rekey(2)} }, ""},
		"all keys, loaded":                  {3, func(c *cluster) edits { return edits{c.rekey(c.nodes[0]), c.rekey(c.nodes[1]), c.rekey(c.nodes[2])} }, ""},
		"keys that are loaded by the wrong validators": {3, func(c *cluster) edits {
			one, two := c.rekey(c.nodes[1]), c.rekey(c.nodes[2])
			one.Key, two.Key = two.Key, one.Key
			return edits{one, two}
		}, "validator 1 has not loaded"},
		"a key that a restart has lost since the draft": {2, func(c *cluster) edits {
			edit := c.rekey(c.nodes[1])
			c.run(time.Second)
			c.restartProcess(c.nodes[1])
			c.expectProgress()
			return edits{edit}
		}, "validator 1 has not loaded"},
		"removing a live one while two are down": {5, func(c *cluster) edits {
			c.nodes[3].dead, c.nodes[4].dead = true, true
			return edits{removal(1)}
		}, "only 2 of the next 4 validators are ready, and the chain needs 3: validator 3 is not seen"},
		"removing those that are down": {5, func(c *cluster) edits {
			c.nodes[3].dead, c.nodes[4].dead = true, true
			return edits{removal(3), removal(4)}
		}, ""},
		"relying on one that is catching up": {3, func(c *cluster) edits {
			c.start(2, new(store.Memory))
			c.lose = func(p packet) bool { return p.to == 2 && p.data[0] != kindStatus }
			return edits{removal(1)}
		}, "validator 2 is not seen"},
		"adding one while one of three is down": {3, func(c *cluster) edits {
			c.nodes[2].dead = true
			return edits{addition(c, 3)}
		}, "validator 3 is new"},
		"three to five":               {3, func(c *cluster) edits { return edits{addition(c, 3), addition(c, 4)} }, ""},
		"three to six":                {3, func(c *cluster) edits { return edits{addition(c, 3), addition(c, 4), addition(c, 5)} }, "only 3 of the next 6"},
		"one to two":                  {1, func(c *cluster) edits { return edits{addition(c, 1)} }, ""},
		"one to two, and a wrong key": {1, func(c *cluster) edits { return edits{addition(c, 1), c.Rekey(0)} }, "only 0 of the next 2"},
		"one new address":             {3, func(*cluster) edits { return edits{move(1)} }, ""},
		"two new addresses":           {3, func(*cluster) edits { return edits{move(1), move(2)} }, "validator 1 may not be reachable"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.size)
			change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1, Edits: test.prepare(c)}}
			c.run(2 * time.Second)
			refusal := c.offer(c.nodes[0], change)
			if test.refusal == "" {
				c.expect(refusal == nil, "it was refused: %v", refusal)
				return
			}
			c.expect(refusal != nil && refusal.Code == api.CodeActNotAllowed && strings.Contains(refusal.Message, test.refusal), "the answer is %v", refusal)
			change.AllowHalt = true
			c.expect(c.offer(c.nodes[0], change) == nil, "it was refused although it allows a halt")
		})
	}
}

// Whoever submits an act again must hear that it has executed, and not that it never can.
func TestAChangeThatHasExecutedIsNotRefusedAsUnready(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.proposerAfter(1)
	n, change := c.nodes[0], &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1, Edits: []chain.Edit{removal(2)}}}
	act := c.Act(0, change)
	c.expect(c.offer(n, change) == nil, "the act was refused")
	c.until("it has executed", func() bool { return n.Replica.Head().Ending() != nil })
	n.Disconnected(1)
	again := c.Wrap(act)
	again.Lane, again.ID[31] = n.Self, ^again.ID[31]
	_, refusal := n.Admit(again)
	c.expect(refusal != nil && refusal.Code == api.CodeUnsettled, "before the lock, the answer is %v", refusal)
	executed := n.Replica.Head().Header.Seq
	c.until("it is locked", func() bool { return n.Replica.Tips().Locked.Seq >= executed })
	n.Disconnected(1)
	_, refusal = n.Admit(again)
	c.expect(refusal != nil && refusal.Code == api.CodeActVersionUsed, "the answer is %v", refusal)
}

func TestAKeyThatIsMistypedAnywhereHasAnotherFingerprint(t *testing.T) {
	key := chain.NewKey([32]byte{1}).Public()
	for i := range key {
		mistyped := key
		if mistyped[i] ^= 1; fingerprintOf(mistyped) == fingerprintOf(key) {
			t.Errorf("a mistake in byte %d goes unnoticed", i)
		}
	}
}

func TestTheStatusOfASeatsLastValidatorDoesNotMakeItsNextOneReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	n := c.proposerAfter(1)
	replaced, other := c.others(n)[0], c.others(n)[1]
	newcomer := chain.Edit{Kind: chain.AddValidator, Validator: replaced.Self, Key: c.NewValidatorKey().Public(), Address: "h:1"}
	c.expect(c.propose(n, 1, removal(replaced.Self), newcomer) == nil, "the act was refused")
	c.until("the epoch has a partial block", func() bool { return n.locked().Header.Term.Epoch() == 1 })
	c.expect(n.health.Peers[replaced.Self].Live, "the last status has grown too old for this test")
	refusal := c.offer(n, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 2, Protocol: 1, Edits: []chain.Edit{removal(other.Self)}}, Follows: n.Network.BegunBy()})
	c.expect(refusal != nil && strings.Contains(refusal.Message, "is not seen to be running"), "the answer is %v", refusal)
}
