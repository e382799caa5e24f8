package devnet

import (
	"context"
	"errors"
	"slices"
	"strings"

	"kestrel/chain"
	"kestrel/internal/node/validator"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/wait"
)

// attend is the operator of a validator that has just started. Until that votes, it gives the order for a cold start whenever one is asked for.
func (n *Network) attend(ctx context.Context, v *Node, first bool) {
	for wait.For(ctx, probeInterval) && v.Running() {
		switch status, err := v.Status(ctx); {
		case err != nil:
		case status.Voting:
			return
		case strings.Contains(status.Reason, "kestrel resume"):
			order := recovery.Order{First: first}
			if !first {
				order.Epoch = n.latestEpoch(ctx)
			}
			attempt, cancel := context.WithTimeout(ctx, probeTimeout)
			_, err := validator.Resume(attempt, v.data, order, nil) // Its status says why it still waits.
			cancel()
			unsigned, ok := errors.AsType[*validator.UnsignedError](err)
			if !ok {
				continue
			}
			for i := range Operators {
				unsigned.Draft.Act.Approve(OperatorKey(unsigned.Draft.Network.Name, i))
			}
			attempt, cancel = context.WithTimeout(ctx, probeTimeout)
			_, _ = validator.Resume(attempt, v.data, order, unsigned.Draft.Act)
			cancel()
		}
	}
}

// latestEpoch stands for the operators' record. Unlike them, a devnet reaches every validator, whatever is cut.
func (n *Network) latestEpoch(ctx context.Context) chain.Epoch {
	epochs := make([]chain.Epoch, len(n.Validators))
	_ = each(n.Validators, func(v *Node) error { // One that does not answer keeps any order from being taken.
		status, err := v.Status(ctx)
		if err == nil {
			epochs[v.Index] = status.Epoch
		}
		return err
	})
	return slices.Max(epochs)
}
