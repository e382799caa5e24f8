package rpc

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

func (c *call) epochs(p *api.EpochsParams) *api.Error {
	if ended := c.server.ended(); ended != nil && p.Kept == 0 && !p.Protocol.Rules().OneHistory { // It would not look at the end.
		return ended
	}
	top := c.keptIn(p)
	if p.Kept == 0 || top == nil || top.Seq <= p.Kept {
		return c.replyEpochs(p, nil, false)
	}
	kept, ok := c.server.Replica.Ancestry().Prove(p.Kept, top.Seq)
	if ok || c.server.Kept == nil {
		return c.replyEpochs(p, kept, false)
	}
	return c.detach(keptWait, func(ctx context.Context) *api.Error {
		kept, err := c.server.keptInTurn(ctx, c.paths(), p.Kept, top)
		c.look()
		return c.replyEpochs(p, kept, err != nil)
	})
}

// keptIn returns the header that the path is to lead to, or nil if the node has none.
func (c *call) keptIn(p *api.EpochsParams) *chain.Header {
	if p.KeptIn != 0 {
		if header, err := c.server.Replica.Header(p.KeptIn); err == nil {
			return header
		}
	} else if restart := c.server.Replica.Network().ForcedAfter(p.Kept); restart != nil {
		return &restart.Base
	}
	return nil
}

func (c *call) replyEpochs(p *api.EpochsParams, kept *chain.Ancestor, keptLater bool) *api.Error {
	network, lock := c.server.Replica.Network(), c.server.Replica.LatestLock()
	// Clients of a running chain should not wait for the disk, which soon has this lock anyway.
	if !c.health.current() {
		lock, _ = c.server.Replica.Epochs.SyncedLock() // A node whose disk has failed offers none.
	}
	begun, beginning := c.server.Replica.Epochs.ForReaders()
	proofs, heldBack := begun.ProofsAfter(p.After), chain.EpochProofs(nil)
	// A client of an earlier version would misread payments, or go on believing the validators that a restart removes.
	if len(proofs) > 0 && begun.OldestClient > max(p.Protocol, chain.FirstProtocol) {
		return tooOld(begun.Committee, "the parameter `protocol`")
	}
	if begun.Epoch < network.Epoch {
		heldBack = network.ProofsAfter(0)
	}
	answer := api.Epochs{
		Kept: kept, KeptLater: keptLater, Beginning: beginning, HeldBack: heldBack, History: c.history(p),
		Log:  c.logEnd(),
		Lock: lock, Succession: append([]*chain.Act{}, c.server.Replica.Epochs.Succession()...),
		Epoch: network.Epoch, Protocol: network.Protocol, OldestClient: network.OldestClient, Validators: network.Seats,
		Proofs: append([]*chain.EpochProof{}, proofs...), AsOf: c.asOfHead(),
	}
	if end := c.server.Replica.Ending().End(); end != nil {
		if answer.End = end.Proof; end.Successor != nil {
			answer.Successor = &end.Successor.Genesis
		}
	}
	return c.reply(answer)
}

// history returns nil unless it was asked for, since it reads the disk.
func (c *call) history(p *api.EpochsParams) *api.History {
	if !p.History || c.server.full == nil {
		return nil
	}
	h := c.server.full.History.Holdings()
	if h.Holes != 0 && h.Holes == h.Lost.Hash { // Others may have what it has not given up.
		h.Bodies.All = h.ButHoles
	}
	unread := c.server.Checked != nil && !c.server.Checked()
	if unread {
		next := c.server.Replica.Tips().Final.Block + 1
		h.Blocks.All, h.Bodies.All = next, next
	}
	return &api.History{Blocks: api.Reach(h.Blocks), SubBlocks: api.Reach(h.Bodies), Unread: unread}
}

// logEnd returns nil unless the node is a validator that holds a partial block.
func (c *call) logEnd() *api.LogEnd {
	if c.server.Voter == nil {
		return nil
	}
	own := c.server.Voter()
	head := c.server.Replica.Epochs.LogEnd()
	if head.Header.Seq == 0 {
		return nil
	}
	return &api.LogEnd{Header: head.Header, Term: max(own.Term, head.Header.Term), Keys: own.Keys, Forgetful: own.Forgetful}
}

// lastRestart returns nil if the operators have never restarted the chain.
func lastRestart(network *chain.Network) *api.Restart {
	if restart := network.LastRestart(); restart != nil {
		return &api.Restart{Epoch: restart.Epoch, After: restart.Base.Position(), Act: restart.Proof.Act.Digest()}
	}
	return nil
}
