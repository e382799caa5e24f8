package consensus

import (
	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/recovery"
)

// mayRunPreviousRelease reports whether a peer might ban us for a report. One that is silent may have been rolled back.
func (c *Core) mayRunPreviousRelease(v chain.Validator) bool {
	return !c.heard[v].protocol.Rules().ColdStartOrders || c.Now-c.health.Peers[v].HeardAt >= health.EchoLimit
}

// reportIn returns a status's report. The previous release sends none, and makes a cold start by itself, so it counts as holding our order.
func (c *Core) reportIn(s *status) recovery.Report {
	if s.protocol.Rules().ColdStartOrders {
		return s.report
	}
	own := c.election.Report()
	report := recovery.Report{Head: s.locked, Locked: s.locked, Ordered: own.Ordered}
	if s.state.Last.Compare(c.log.Raft.Last()) >= 0 {
		report.Head = max(report.Head, own.Head)
	}
	return report
}
