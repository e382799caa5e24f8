package bench

import (
	"context"
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/scenario"
)

// steps returns how to apply a fault, and how to undo it.
func (r *run) steps(ctx context.Context, f *scenario.Fault) (apply, undo func(...*devnet.Node) error) {
	n, by := r.network, time.Duration(f.By)
	switch f.Do {
	case scenario.Kill:
		return n.Kill, n.Restart
	case scenario.Reboot:
		return n.Reboot, n.Restart
	case scenario.Wipe:
		return n.Wipe, n.Restart
	case scenario.Rewind:
		return n.Rewind, n.Restart
	case scenario.Rekey:
		return n.Rekey, nil
	case scenario.Replace:
		return n.Replace, nil
	case scenario.Pause:
		return n.Pause, n.Resume
	case scenario.Stall:
		return r.stallSteps(ctx, f)
	case scenario.Isolate:
		return n.Isolate, n.Heal
	case scenario.Mute:
		return n.Mute, n.Unmute
	case scenario.Omit:
		return n.Omit, n.StopOmitting
	case scenario.Vanish:
		return n.Vanish, n.Reappear
	case scenario.Throttle:
		return with(n.Throttle, f.Mbit), with(n.Unthrottle, f.Mbit)
	case scenario.Squeeze:
		site, _ := f.Target.Site()
		return func(...*devnet.Node) error { return n.Squeeze(f.Mbit, site) }, func(...*devnet.Node) error { return n.Unsqueeze(f.Mbit, site) }
	case scenario.Slow:
		return with(n.Slow, by), with(n.Slow, -by)
	case scenario.Loss:
		return with(n.AddLoss, f.Percent), with(n.RemoveLoss, f.Percent)
	case scenario.Clock:
		return with(n.ShiftClock, by), with(n.ShiftClock, -by)
	case scenario.Delay:
		return with(n.Delay, by), with(n.Delay, -by)
	}
	return func(...*devnet.Node) error { return errors.ErrUnsupported }, nil
}

// with fixes the amount of a fault that has one.
func with[T any](change func(T, ...*devnet.Node) error, amount T) func(...*devnet.Node) error {
	return func(nodes ...*devnet.Node) error { return change(amount, nodes...) }
}

// targets returns the nodes that a fault strikes. A moving target needs the latest header.
func (r *run) targets(f *scenario.Fault, header *chain.Header) (nodes []*devnet.Node) {
	var proposer, next chain.Validator
	if header != nil {
		proposer, next = header.Proposer(), header.Next
	}
	validators, readers := r.Scenario.Targets(f, proposer, next)
	for _, i := range validators {
		nodes = append(nodes, r.network.Validators[i])
	}
	for _, i := range readers {
		nodes = append(nodes, r.network.Readers[i])
	}
	return nodes
}
