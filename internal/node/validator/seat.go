package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/internal/transport/peer"
)

// seatPatience is how long a validator that was not told to join waits to hear that it has a seat.
const seatPatience = 5 * time.Second

// A keyring holds the keys that the operator has given the validator. One goroutine at a time refreshes it.
type keyring struct {
	keys []chain.PrivateKey
	// load is Config.NextKey, and next the public half of what it last gave.
	load func() (chain.PrivateKey, bool)
	next atomic.Pointer[chain.PublicKey]
}

// refresh returns the next key, if it is new.
func (k *keyring) refresh() (key chain.PrivateKey, added bool) {
	if k.load == nil {
		return key, false
	}
	key, ok := k.load()
	if !ok || slices.ContainsFunc(k.keys, func(held chain.PrivateKey) bool { return held.Public() == key.Public() }) {
		return key, false
	}
	k.keys = append(k.keys, key)
	return key, true
}

// seatIn returns the seat that a committee gives to one of the keys, and that key.
func (k *keyring) seatIn(committee *chain.Committee) (seat chain.Validator, key chain.PrivateKey, ok bool) {
	for _, key := range k.keys {
		if seat, ok := committee.SeatOf(key.Public()); ok {
			return seat, key, true
		}
	}
	return 0, key, false
}

// awaitSeat returns once the latest epoch has a seat for one of our keys. Until then we only listen for news of epochs.
// If we have had a seat since before our disk was written, the other validators soon call to say so.
func (n *node) awaitSeat(ctx context.Context) error {
	seated := func() (ok bool) {
		if key, added := n.keys.refresh(); added {
			n.keys.next.Store(new(key.Public()))
		}
		n.self, _, ok = n.keys.seatIn(n.replica.Network().Committee)
		return ok
	}
	if seated() {
		return nil
	}
	listening, stop := context.WithCancel(ctx)
	if !n.Join {
		defer time.AfterFunc(seatPatience, stop).Stop()
	}
	group, listening := errgroup.WithContext(listening)
	group.Go(func() error { return peer.ServeEpochs(listening, n.PeerListen, n.Key, n.replica) })
	for warning := (reminder{}); listening.Err() == nil && !seated(); {
		network, superseded := n.replica.WatchNetwork()
		if warning.due(n.steady(), true) {
			n.Log.Warn(describeNoSeat(network, n.Key.Public()) + "; waiting for news of a later one, and serving nothing until then")
		}
		select {
		case <-superseded:
		case <-time.After(operatorPoll):
		case <-listening.Done():
		}
	}
	stop()
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil || seated() {
		return err
	}
	return errors.New(describeNoSeat(n.replica.Network(), n.Key.Public()) + ". If it is about to be added, start it with --join")
}

// followSeat passes new epochs and keys on to the mesh and the core.
func (n *node) followSeat(ctx context.Context, linked *chain.Network) error {
	poll := time.NewTicker(operatorPoll)
	defer poll.Stop()
	for ctx.Err() == nil {
		network, superseded := n.replica.WatchNetwork()
		key, added := n.keys.refresh()
		if added {
			n.Log.Info("loaded the next key", "key", key.Public())
			n.post(func() { n.core.AddKey(key); n.keys.next.Store(new(key.Public())) })
		}
		if added || network != linked {
			if err := n.relink(network); err != nil {
				return err
			}
			linked = network
		}
		select {
		case <-superseded:
		case <-poll.C:
		case <-ctx.Done():
		}
	}
	return nil
}

func (n *node) relink(network *chain.Network) error {
	held := slices.ContainsFunc(n.keys.keys, func(key chain.PrivateKey) bool { return key.Public() == network.Key(n.self) })
	if seat, _, ok := n.keys.seatIn(network.Committee); ok && !held {
		return fmt.Errorf("this was validator %d, and epoch %d makes it validator %d: start it again to take that seat", n.self, network.Epoch, seat)
	}
	if !held {
		n.Log.Warn(describeLostSeat(network, n.self))
	}
	return n.mesh.Update(network, n.keys.keys)
}

func describeNoSeat(network *chain.Network, key chain.PublicKey) string {
	return fmt.Sprintf("this key is not among the validators of %q in epoch %d, the latest that this node knows of (%#x)", network.Name, network.Epoch, key[:])
}

func describeLostSeat(network *chain.Network, seat chain.Validator) string {
	if key := network.Key(seat); network.Has(seat) {
		return fmt.Sprintf("in epoch %d, validator %d has the key %#x, which this node does not hold. If it should, save that as its next key", network.Epoch, seat, key[:])
	}
	return fmt.Sprintf("validator %d has been removed, as of epoch %d, so this node takes no part", seat, network.Epoch)
}
