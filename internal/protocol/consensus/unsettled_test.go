package consensus

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestALaneSaysNeverOnlyOfWhatIsLocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.Slot = c.slot()
	funds := c.Fund(0, 10).Sign(c.Network.Network.ID, 0, 1, c.AccountKeys[0])
	_, refusal := c.nodes[0].Admit(&funds)
	c.expect(refusal == nil, "the funds were refused: %v", refusal)
	c.run(2 * chain.SlotDuration)

	codes := []api.Code{api.CodeNonceTooLow, api.CodeActVersionUsed}
	for i, rivals := range [][2]*chain.Payment{
		{c.Transfer(0, 0, 1, 1), c.Transfer(0, 0, 1, 2)},
		{c.Wrap(c.Act(0, &chain.SetReserve{Reserve: 1})), c.Wrap(c.Act(0, &chain.SetReserve{Reserve: 2}))},
	} {
		n := c.others(c.proposerAfter(1))[0]
		rivals[0].Lane, rivals[1].Lane = n.Self, n.Self
		_, refusal := n.Admit(rivals[0])
		c.expect(refusal == nil, "the first rival was refused: %v", refusal)
		reach := func(level chain.Level) *api.Error {
			c.until("the first rival is "+level.String(), func() bool {
				answer, _ := n.Replica.Payments.Payment(rivals[0].ID, 0, false)
				return answer.State.Level() >= level
			})
			_, refusal := n.Admit(rivals[1])
			return refusal
		}
		refusal = reach(chain.Provisional)
		c.expect(refusal != nil && refusal.Code == api.CodeUnsettled, "beside a provisional rival: %v", refusal)
		refusal = reach(chain.Locked)
		c.expect(refusal != nil && refusal.Code == codes[i], "beside a locked rival: %v", refusal)
	}
}
