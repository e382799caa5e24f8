package validator

import (
	"context"
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/keyfile"
)

// An order may be a mistake, which the disks cannot show if they have all forgotten the same. So it needs the word of something that remembers:
// for a first start, a memory on this host that is older than the chain, and otherwise the operators' keys.

// An UnsignedError says that the validators would obey an order, once the operators have signed it.
type UnsignedError struct {
	Draft *actfile.File
	text  string
}

func (e *UnsignedError) Error() string { return e.text }

// errUnsigned stands for that inside the validator.
var errUnsigned = errors.New("the operators must sign it")

// neverBegun reports whether this host can show that the chain has never run. Every founder must take the first order, so one's memory is enough.
func (n *node) neverBegun() bool {
	network := n.Genesis.Network
	switch {
	case !n.currentView().DiskLost: // This disk has taken an order already, and would show any block.
		return true
	case n.anchor != nil && n.anchor.State().NeverVoted():
		return true
	case network.Parent != nil && n.votedOn(network.Parent.Chain):
		return true
	}
	return n.keepsBirth() && n.birth().NewTo(network.ID)
}

// votedOn reports whether the memory that would hold our locks has been in use on another chain.
func (n *node) votedOn(id chain.Hash) bool {
	if n.anchor != nil {
		return n.anchor.StateOn(id).Stage == signstate.Anchored
	}
	return openProgress(n.RecordPrefix, id, n.Log).read().Locked > 0
}

func (c *Config) birth() keyfile.Birth { return keyfile.BirthOf(c.KeyFile, c.Key.Public()) }

// keepsBirth reports whether the key's birth file counts, and must therefore learn of its votes. Only the first founder's does, so that the others' may be read-only.
func (c *Config) keepsBirth() bool {
	network := c.Genesis.Network
	tooLate := network.BeginBy != 0 && c.MayBegin != nil && c.MayBegin() != nil
	return c.KeyFile != "" && network.Key(0) == c.Key.Public() && !tooLate
}

// checkBirth refuses a start that could not go on to vote.
func (c *Config) checkBirth() error {
	if c.keepsBirth() {
		if err := c.birth().Check(c.Genesis.Network.ID); err != nil {
			return fmt.Errorf("%w: %w. That file would let this chain be begun a second time, so delete it, or let this validator write it", daemon.ErrSettings, err)
		}
	}
	return nil
}

// noteBegun is called with each sync that may allow a vote, by one goroutine at a time.
func (n *node) noteBegun(ctx context.Context) error {
	if !n.begun && n.keepsBirth() {
		if err := unlessHung(ctx, func() error { return n.birth().Note(n.Genesis.Network.ID) }); err != nil {
			return fmt.Errorf("stopping, because the key's first vote on this chain cannot be noted: %w", err)
		}
	}
	n.begun = true
	return nil
}

// approve returns the act that an order needs now, and why the signed one, which may be nil, does not stand for that. It runs on the loop.
func (n *node) approve(order recovery.Order, signed *chain.Act, neverBegun bool) (*chain.Act, error) {
	roll := n.core.Roll()
	network, executed := n.core.Network, n.core.Replica.Head().Governance().Succession
	terms := chain.ColdStart{First: order.First, Appointments: network.Appointments(executed), Roll: uint64(roll)}
	if !order.First {
		terms.Epoch, terms.AtLeast = order.Epoch, order.AtLeast
	}
	draft := &chain.Act{Chain: network.ID, Change: &terms}
	const rebuilt = "this validator cannot show that it has never begun this chain, since its anchor was not made with its key, or that key has been copied or used. " +
		"If the chain has ever run, see 'Most disks are lost' in docs/recovery.md. Otherwise try at the first validator of the genesis, or"
	switch governed := len(network.Operators) > 0; {
	case order.First && neverBegun:
		return nil, nil
	case order.First && !governed:
		return nil, errors.New(rebuilt + " make new keys and a new genesis")
	case !governed: // Its validators can never be changed.
		return nil, nil
	case signed == nil && order.First:
		return draft, fmt.Errorf("%s %w: add --draft FILE", rebuilt, errUnsigned)
	case signed == nil:
		return draft, fmt.Errorf("these disks may have forgotten a change of validators, so %w: add --draft FILE, and see 'Resume the chain' in docs/recovery.md", errUnsigned)
	case signed.Digest() != draft.Digest():
		return nil, errors.New("it was not drafted at this validator, for the processes that wait now. If any has restarted since, draft and sign it anew")
	}
	return nil, network.VerifyColdStart(signed, executed)
}
