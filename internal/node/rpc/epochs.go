package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

func (c *call) epochs(p *api.EpochsParams) *api.Error {
	network, lock := c.server.Replica.Network(), c.server.Replica.LatestLock()
	// Clients of a running chain should not wait for the disk, which soon has this lock anyway.
	if !c.health.current() {
		lock, _ = c.server.Replica.SyncedLock() // A node whose disk has failed offers none.
	}
	return c.reply(api.Epochs{
		Lock: lock, Succession: append([]*chain.Act{}, c.server.Replica.Succession()...),
		Epoch: network.Epoch, Protocol: network.Protocol, Validators: network.Seats,
		Proofs: append([]*chain.EpochProof{}, network.ProofsAfter(p.After)...), AsOf: c.server.asOf(&c.health),
	})
}

// restart needs no permission of its own, because the proof carries the operators' signatures.
func (c *call) restart(p *api.RestartParams) *api.Error {
	proofs, err := chain.Decode[chain.EpochProofs](p.Proofs)
	if err == nil {
		err = c.server.Replica.Learn(*proofs...)
	}
	if err != nil {
		return api.Errorf(api.CodeFalseEpoch, "%v", err)
	}
	return c.epochs(&api.EpochsParams{After: chain.MaxEpoch})
}

// lastRestart returns nil if the operators have never restarted the chain.
func lastRestart(network *chain.Network) *api.Restart {
	if restart := network.LastRestart(); restart != nil {
		return &api.Restart{Epoch: restart.Epoch, After: restart.Base.Position()}
	}
	return nil
}
