package consensus

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// A successor asks for votes before its sync. So it can forget its campaign, and the end of the log that it has claimed.
func TestASuccessorThatForgetsItsCampaignStaysOutOfThatRound(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*cluster, *node) *node{"power loss": (*cluster).restart, "crash": (*cluster).restartProcess} {
		for _, opensEpoch := range []bool{false, true} {
			for _, heard := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/opensEpoch=%t/heard=%t", name, opensEpoch, heard), func(t *testing.T) {
					forgetCampaign(newCluster(t, 3), restart, opensEpoch, heard)
				})
			}
		}
	}
}

// forgetCampaign restarts a successor before its sync. heard says that its requests have arrived by then, and it has won.
func forgetCampaign(c *cluster, restart func(*cluster, *node) *node, opensEpoch, heard bool) {
	proposer := c.proposerAfter(1)
	id, acceptance := c.pay(proposer)
	if opensEpoch {
		c.expect(c.offerMove(proposer) == nil, "the act was refused")
	}
	next := c.nodes[c.proposerAfter(4).head().Next]
	var election []packet
	c.lose = func(p packet) bool {
		if !p.isRaft(raftlog.KindVoteRequest) && !p.isRaft(raftlog.KindVoteReply) {
			return false
		}
		election = append(election, p)
		return !heard
	}
	next.diskHangs = true
	c.until("it campaigns", func() bool { return len(election) > 0 && next.log.Raft.Leading() == heard })
	round, claimed := next.log.Raft.Term().Round(), next.head().Seq
	c.expect(round.Epoch() > 0 == opensEpoch, "it campaigns in epoch %d", round.Epoch())

	next = restart(c, next)
	c.expect(next.log.Raft.Term().Round() < round && next.head().Seq < claimed, "it has forgotten nothing")
	c.lose = func(p packet) bool {
		if p.from == next.Self && p.data[0] == kindRaft {
			c.expect(next.log.Raft.Term().Round() > round, "it speaks again in the round of its campaign")
		}
		return false
	}
	c.until("it has a fence", func() bool { return next.fence() != 0 && next.Network.Epoch == round.Epoch() })
	c.expect(next.fence() > round, "it may take part from round %d, and has campaigned in %d", next.fence(), round)
	c.wire = slices.Concat(c.wire, election)
	c.run(chain.SlotDuration)
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	c.expect(c.total(revoked)+c.total(rejections) == 0, "something was revoked or rejected: %v", c.nodes)
}
