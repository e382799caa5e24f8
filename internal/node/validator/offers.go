package validator

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/relay"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/wire"
)

// A read node hands its blocks back to one validator, but an order to any other would resume the chain without them.
// So a waiting validator keeps telling the others of a lock that a follower has proven, until it has that itself.
// A read node that crashes has not given its blocks up, so the latest lock that was ever proven is remembered, saved with the progress, and told as well.
//
//	offer = kind ‖ lock that a linked follower has proven ‖ latest lock that any has ‖ whether our log holds that
//	lock  = seq ‖ term
const kindOffer = kindForwardReply + 1

// offerLifetime outlasts lost messages, and a read node's move to another validator.
const offerLifetime = 3 * time.Second

// returnTime is how long an order to trust a disk waits for a read node that has shown more and gone. It outlasts a crash and a start.
const returnTime = 20 * time.Second

// settleTime is longer than the word of a majority, by which a validator is current, can be old.
const settleTime = 2 * time.Second

// An offer is a lock that a read node has proven to a validator. It counts until a steady time.
type offer struct {
	lock  relay.ProvenLock
	until time.Duration
}

// An offerBook is what read nodes have proven to any validator. It belongs to the loop.
type offerBook struct {
	// standing has each validator's last offer.
	standing [chain.MaxValidators]offer
	// logged has, for each validator, the last offer that it said its log holds.
	logged [chain.MaxValidators]offer
	// latest is the latest lock that was ever proven, and givenUp the seq up to which an operator has ordered us to go on without it.
	latest  relay.ProvenLock
	givenUp uint64
	// returnsBy is when a read node that has gone will have had time to return.
	returnsBy time.Duration
	// aged is latest as review last saw it, until it has been known for settleTime.
	aged offer
}

// remember keeps the latest lock that no restart has undone.
func (b *offerBook) remember(lock relay.ProvenLock, network *chain.Network) {
	if b.latest.UndoneIn(network) {
		*b = offerBook{}
	}
	if lock.Seq > b.latest.Seq && !lock.UndoneIn(network) {
		b.latest = lock
	}
}

// review forgets the latest lock once the chain runs without it. It has then been given up, perhaps by orders to other validators.
// A current validator's log holds all that was locked settleTime ago.
func (b *offerBook) review(now time.Duration, view *consensus.View) {
	switch {
	case b.aged.lock != b.latest:
		b.aged = offer{b.latest, now + settleTime}
	case b.aged.until < now && now < view.FreshUntil && view.Head < b.latest.Seq:
		*b = offerBook{}
	}
}

// loggedByEnough reports whether so many logs hold the latest lock that no majority without one of them is in touch.
func (b *offerBook) loggedByEnough(now time.Duration, absent []chain.Validator, quorum int) bool {
	holders := 0
	for v, o := range b.logged {
		if o.lock == b.latest && now < o.until && !slices.Contains(absent, chain.Validator(v)) {
			holders++
		}
	}
	return holders > 0 && holders+len(absent) >= quorum
}

// logsOffered reports whether our log holds the latest lock's partial block, as most do after a mere reboot. It runs on the loop.
func (n *node) logsOffered() bool {
	view, latest := n.currentView(), n.offers.latest
	return view.Head >= latest.Seq && view.HeadTerm >= latest.Term
}

// tellOffer runs on the loop, every operatorPoll.
func (n *node) tellOffer() {
	_, linked := n.relays.FurthestFollower()
	n.noteOffer(n.self, linked, linked)
	view := n.currentView()
	n.offers.review(n.steady(), &view)
	latest := n.offers.latest
	if n.offered.Store(&latest); n.offers.givenUp >= latest.Seq && view.Voting {
		n.offered.Store(nil) // Not before, since an order lasts for one start only.
	}
	if beyond, waiting := n.Awaits(); !waiting || latest.Seq <= beyond {
		return
	}
	message := wire.AppendNumbers([]byte{kindOffer}, linked.Seq, uint64(linked.Term), latest.Seq, uint64(latest.Term))
	message = chain.AppendBool(message, n.logsOffered())
	for _, v := range n.replica.Network().Voters() {
		if v != n.self {
			n.Send(v, wire.Urgent, message)
		}
	}
}

func (n *node) hearOffer(from chain.Validator, data []byte) error {
	d := chain.NewDecoder(data[1:])
	read := func() relay.ProvenLock { return relay.ProvenLock{Seq: d.Uint64(), Term: chain.Term(d.Uint64())} }
	linked, latest, logged := read(), read(), d.Bool()
	if err := d.Finish(); err != nil {
		return err
	}
	n.post(func() {
		if n.noteOffer(from, linked, latest); logged {
			n.offers.logged[from] = offer{latest, n.steady() + offerLifetime}
		}
	})
	return nil
}

// noteOffer runs on the loop.
func (n *node) noteOffer(to chain.Validator, linked, latest relay.ProvenLock) {
	network := n.replica.Network()
	n.offers.remember(latest, network)
	if linked.Seq > n.replica.Tips().Locked.Seq && !linked.UndoneIn(network) {
		n.offers.standing[to], n.offers.returnsBy = offer{linked, n.steady() + offerLifetime}, n.steady()+returnTime
	}
}

// lacksOffered reports whether a read node has ever proven a later lock than ours, which no operator has given up. It runs on the loop.
func (n *node) lacksOffered() bool {
	_, linked := n.relays.FurthestFollower()
	n.offers.remember(linked, n.replica.Network())
	return n.offers.latest.Seq > max(n.replica.Tips().Locked.Seq, n.offers.givenUp)
}

// latestOffer names the linked read node with the latest lock that any validator has been shown, and returns that lock's seq. It runs on the loop.
func (n *node) latestOffer() (holder string, locked uint64) {
	address, linked := n.relays.FurthestFollower()
	holder, locked = "the read node at "+address, linked.Seq
	for v, o := range n.offers.standing {
		if o.lock.Seq > locked && n.steady() < o.until {
			holder, locked = fmt.Sprintf("a read node that follows validator %d", v), o.lock.Seq
		}
	}
	return holder, locked
}
