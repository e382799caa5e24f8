package rpc

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/internal/state/replica"
)

// A haltingNode overrules what a node thinks of itself once it holds evidence of a fork. Not even its
// final blocks can be relied on then, so it counts as not caught up, and calls about payments and balances are refused.
// The same goes for a node that cannot follow the latest epoch.
type haltingNode struct {
	Node
	replica *replica.Chain
}

// Health implements Node.
func (n haltingNode) Health() Health {
	health := n.Node.Health()
	if obstacle := n.replica.Epochs.Obstacle(); obstacle != nil {
		return Health{
			Stale: true, Lane: health.Lane, Key: health.Key, Upstream: health.Upstream, Reason: obstacle.Error(),
			abandoned: errors.Is(obstacle, replica.ErrAbandoned), ended: errors.Is(obstacle, replica.ErrEnded),
		}
	}
	if fork := n.replica.Forks().Open(); fork != nil {
		return Health{
			Stale: true, Lane: health.Lane, Key: health.Key, Upstream: health.Upstream, Fork: fork.Seq(),
			Reason: fmt.Sprintf("halted by a fork: two certificates conflict at partial block %d, and the operators must end the chain and begin a successor", fork.Seq()),
		}
	}
	if network := n.replica.Network(); health.CaughtUp && network.Forced() && n.replica.Tips().Locked.Seq < network.Base.Seq {
		health.CaughtUp, health.Stale, health.abandoned = false, true, true
		health.Reason = "a forced restart went on from a later partial block than this node has, which may be on another side of a fork"
	}
	return health
}

func (c *call) errForked() *api.Error {
	return api.Errorf(api.CodeBehind, "this node is %s", c.health.Reason).After(retryHint)
}
