package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/epochsync"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/transport/peer"
)

// A keyring holds the keys that the operator has given the validator, in order. One goroutine at a time uses it.
type keyring struct {
	keys []chain.PrivateKey
	// load is Config.NextKey.
	load func() (chain.PrivateKey, bool)
	// anchor is called before a next key is used. If it fails, so does the validator's next vote.
	anchor func(chain.PublicKey) error
}

// refresh returns the next key, if it is new.
func (k *keyring) refresh() (key chain.PrivateKey, added bool) {
	if k.load == nil {
		return key, false
	}
	key, ok := k.load()
	if !ok || k.holds(key.Public()) || k.anchor(key.Public()) != nil {
		return key, false
	}
	k.keys = append(k.keys, key)
	return key, true
}

func (k *keyring) holds(public chain.PublicKey) bool {
	return slices.ContainsFunc(k.keys, func(key chain.PrivateKey) bool { return key.Public() == public })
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

// A seatReport is what the API says about the validator's keys.
type seatReport struct {
	// key and next are as in api.Status.
	key, next *chain.PublicKey
	held      []chain.PublicKey
	// private are the same keys, for the sealer.
	private []chain.PrivateKey
	// whyNone is set if the latest committee has none of them.
	whyNone string
}

// report describes the keys in the latest epoch. Its proof must be on the disk, since operators destroy the old key on this word.
func (k *keyring) report(network *chain.Network, whyNone string) *seatReport {
	report := &seatReport{whyNone: whyNone, private: slices.Clip(k.keys)}
	for _, key := range k.keys {
		report.held = append(report.held, key.Public())
	}
	if _, key, ok := k.seatIn(network.Committee); ok {
		report.key, report.whyNone = new(key.Public()), ""
	}
	if last := k.keys[len(k.keys)-1].Public(); len(k.keys) > 1 && (report.key == nil || *report.key != last) {
		report.next = &last
	}
	return report
}

// findSeat reports whether the latest epoch has a seat for one of our keys. Only until the core exists may it be called.
func (n *node) findSeat() bool {
	n.keys.refresh()
	network := n.replica.Network()
	seat, _, ok := n.keys.seatIn(network.Committee)
	if ok {
		n.self = seat
	} else {
		n.seat.Store(n.keys.report(network, n.keys.describeNoSeat(network, n.daemon.Replica.Head().Ending(), n.Join)))
	}
	return ok
}

// awaitSeat waits until findSeat succeeds, or the node stops. Meanwhile the node takes and makes calls: it
// learns of later epochs that way, and gives what its disk holds to validators that need it.
func (n *node) awaitSeat(stop context.Context) (seated bool, err error) {
	known := n.replica.Network()
	calls, err := peer.Start(peer.Config{
		Network: known, Key: n.Key, Listen: n.PeerListen, Addresses: n.Peers, Desk: n.newDesk(), Net: n.Net, Log: n.Log,
		Self: chain.MaxValidators, // no seat, so it never links
	})
	if err != nil {
		return false, err
	}
	defer calls.Close()
	for warning := (reminder{}); ; {
		network, superseded := n.replica.WatchNetwork()
		if n.daemon.Replica.LockBase(); n.findSeat() {
			n.marker.startedAt = n.Clock.Uptime() // another machine may have had the seat while we waited
			return true, nil
		}
		if warning.due(n.steady(), true) {
			n.Log.Warn(n.seat.Load().whyNone)
		}
		if network != known {
			if err := calls.Update(network, nil); err != nil {
				return false, err
			}
			known = network
		}
		select {
		case <-superseded:
		case event := <-n.events:
			event()
		case <-time.After(operatorPoll):
		case <-stop.Done():
			return false, nil
		case <-n.done:
			return false, nil
		}
	}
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
			n.post(func() { n.core.AddKey(key) })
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
	whyNone := ""
	if !n.keys.holds(network.Key(n.self)) {
		if seat, _, ok := n.keys.seatIn(network.Committee); ok {
			return fmt.Errorf("this was validator %d, and epoch %d makes it validator %d: start it again to take that seat", n.self, network.Epoch, seat)
		}
		whyNone = n.keys.describeNoSeat(network, nil, n.Join)
		n.Log.Warn(whyNone)
	}
	if err := errors.Join(n.mesh.Update(network, n.keys.keys), n.store.Sync()); err != nil {
		return err
	}
	n.seat.Store(n.keys.report(network, whyNone))
	return nil
}

// describeNoSeat says why the latest committee has none of the keys, and what to do. ending is the change in the node's last block, if any.
func (k *keyring) describeNoSeat(network *chain.Network, ending *chain.SetValidators, joining bool) string {
	for _, past := range slices.Backward(network.Committees()) {
		seat, _, had := k.seatIn(past)
		if !had {
			continue
		}
		if slices.Contains(network.EditsAfter(past.Epoch), chain.Edit{Kind: chain.RemoveValidator, Validator: seat}) {
			return fmt.Sprintf("validator %d has been removed, as of epoch %d, so this node takes no part. It still gives its history to validators that lack it", seat, network.Epoch)
		}
		key := network.Key(seat)
		return fmt.Sprintf("in epoch %d, validator %d has the key %#x, which this node does not hold. If it should, save that as its next key", network.Epoch, seat, key[:])
	}
	if ending != nil && ending.Epoch > network.Epoch {
		if i := slices.IndexFunc(ending.Edits, func(e chain.Edit) bool { return e.Kind == chain.RekeyValidator && k.holds(e.Key) }); i >= 0 {
			return fmt.Sprintf("the old key of validator %d was retired too early: this disk holds the act that replaces it, but no proof that epoch %d has begun. "+
				"Any validator that knows of that epoch will soon say so. If none does, they may be waiting for this one: put the old key back, and this one beside it as the next key. "+
				"If no copy is left, keep this node running, and see 'A key was retired too early' in docs/recovery.md", ending.Edits[i].Validator, ending.Epoch)
		}
	}
	key := k.keys[0].Public()
	text := fmt.Sprintf("this key is not among the validators of %q in epoch %d, the latest that this node knows of (%#x)", network.Name, network.Epoch, key[:])
	if joining {
		return "waiting to be added: " + text
	}
	return text + ". If it has a seat in a later one, the validators will soon say so. Otherwise check the key and the genesis, " +
		"and if the key has replaced another, put the old key back, and this one beside it as the next key"
}

// TurnedAway implements epochsync.Chain. The caller may have been a validator, so if callTime has not passed, it begins again.
func (n *node) TurnedAway() {
	if now := n.steady(); n.calls.isOpen(now) {
		n.calls.open(now)
	}
}

// voter implements rpc.Config.Voter. It asks the disk, since a validator without a seat has no core.
func (n *node) voter() api.LogEnd {
	keys := []chain.PublicKey{n.Key.Public()}
	if report := n.seat.Load(); report != nil {
		keys = report.held
	}
	return api.LogEnd{Keys: keys, Term: chainlog.LastTerm(n.store), Forgetful: n.forgetful()}
}

func (n *node) newDesk() *epochsync.Desk {
	desk := epochsync.New(n.replica, n.store, n, n.Log)
	desk.OldHistory = n.backfill
	return desk
}

// Stranded implements epochsync.Chain.
func (n *node) Stranded() bool { return n.currentView().Stranded }

// TakeHistory implements epochsync.Chain.
func (n *node) TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error {
	_, err := ask(context.Background(), &n.mailbox, func() (struct{}, error) { return struct{}{}, n.core.TakeHistory(run, certificate) })
	return err
}
