package validator

import (
	"context"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/epochsync"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/peer"
	"kestrel/internal/wait"
)

// probePatience is how long a validator with a bad sector waits to see the chain run without it.
const probePatience = 5 * time.Second

func (c *Config) noteCopied(copied bool) {
	if err := store.NoteCopied(c.Data, copied); err != nil {
		c.Log.Debug("cannot note who holds this node's history", "error", err)
	}
}

// isSpare reports whether this validator can get its history back, from the others or from its own folder, and a majority is locking blocks without it now.
// That majority has every block that this one helped to lock, and lets an empty disk rejoin.
func (c *Config) isSpare(ctx context.Context) bool {
	// An empty disk would not fetch what only this folder keeps for an archive, beyond the retention.
	keepsMore := c.awaitsArchives() && max(c.Retain, c.RetainBodies) > 0
	if !store.IsCopied(c.Data) && (keepsMore || !store.CanTakeBack(c.Data)) {
		return false
	}
	runs, err := c.probeChain(ctx)
	if err != nil {
		c.Log.Error("cannot ask the other validators whether the chain runs", "error", err)
	}
	return runs
}

func (c *Config) probeChain(ctx context.Context) (runs bool, err error) {
	probe, err := epochsync.NewProbe(c.Genesis)
	if err != nil {
		return false, err
	}
	known := probe.Network()
	calls, err := peer.Start(peer.Config{Network: known, Self: chain.MaxValidators, Desk: probe, Key: c.Key, Listen: c.PeerListen, Addresses: c.Peers, Net: c.Net, Log: c.Log})
	if err != nil {
		return false, err
	}
	defer calls.Close()
	for since := time.Now(); err == nil && !runs && time.Since(since) < probePatience && wait.For(ctx, 100*time.Millisecond); runs = probe.ChainRuns() {
		if network := probe.Network(); network != known {
			known, since, err = network, time.Now(), calls.Update(network, nil)
		}
	}
	return runs, err
}
