package consensus

import "time"

// Trial selects rival designs, to be measured against the default and then removed.
type Trial struct {
	// ShowLocked shows a partial block only once it is locked.
	ShowLocked bool
	// ViaProposer sends bodies to the proposer alone, who sends them on.
	ViaProposer bool
	// TimerMS cuts a sub-block that long after its first payment, off the proposer's beat.
	TimerMS time.Duration
	// IntervalMS and MarginMS cut at even intervals, that long ahead of each. Full replaces fullSubBlock.
	IntervalMS, MarginMS time.Duration
	Full                 int
}

func (c *Core) sendToProposers(message []byte) {
	now, head := c.log.Term().Proposer(), c.head()
	if c.Network.Has(now) && now != c.Self {
		c.Host.Send(now, message)
	}
	if head.Part >= 3 && head.Next != now && head.Next != c.Self {
		c.Host.Send(head.Next, message)
	}
}
