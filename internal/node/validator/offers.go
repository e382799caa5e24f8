package validator

import (
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// A read node hands its blocks back to one validator, but an order to any other would resume the chain without them.
// So a waiting validator keeps telling the others of a lock that a follower has proven, until it has that itself.
// A read node that crashes has not given its blocks up, so the latest lock that was ever proven is remembered and told as well.
//
//	offer = kind ‖ seq that a linked follower has proven ‖ latest seq that any has
const kindOffer = kindForwardReply + 1

// offerLifetime outlasts lost messages, and a read node's move to another validator.
const offerLifetime = 3 * time.Second

// returnTime is how long an order to trust a disk waits for a read node that has shown more and gone. It outlasts a crash and a start.
const returnTime = 20 * time.Second

// An offer is a lock that a read node has proven to a validator. It counts until a steady time.
type offer struct {
	locked uint64
	until  time.Duration
}

// An offerBook is what read nodes have proven to any validator. But for latest, it belongs to the loop.
type offerBook struct {
	// standing has each validator's last offer.
	standing [chain.MaxValidators]offer
	// latest is the latest lock that was ever proven, and givenUp the latest that an operator has ordered us to go on without.
	latest  atomic.Uint64
	givenUp uint64
	// returnsBy is when a read node that has gone will have had time to return.
	returnsBy time.Duration
}

// tellOffer is called every operatorPoll.
func (n *node) tellOffer() {
	_, locked := n.relays.FurthestFollower()
	latest := max(locked, n.offers.latest.Load())
	if beyond, waiting := n.Awaits(); !waiting || latest <= beyond {
		return
	}
	n.noteOffer(n.self, locked, latest)
	message := wire.AppendNumbers([]byte{kindOffer}, locked, latest)
	for _, v := range n.replica.Network().Voters() {
		if v != n.self {
			n.Send(v, wire.Urgent, message)
		}
	}
}

func (n *node) hearOffer(from chain.Validator, data []byte) error {
	d := chain.NewDecoder(data[1:])
	locked, latest := d.Uint64(), d.Uint64()
	if err := d.Finish(); err != nil {
		return err
	}
	n.noteOffer(from, locked, latest)
	return nil
}

func (n *node) noteOffer(to chain.Validator, locked, latest uint64) {
	n.post(func() {
		n.offers.latest.Store(max(latest, n.offers.latest.Load()))
		if locked > n.replica.Tips().Locked.Seq {
			n.offers.standing[to], n.offers.returnsBy = offer{locked, n.steady() + offerLifetime}, n.steady()+returnTime
		}
	})
}

// lacksOffered reports whether a read node has ever proven a later lock than ours, which no operator has given up. It runs on the loop.
func (n *node) lacksOffered() bool {
	_, locked := n.relays.FurthestFollower()
	latest := max(locked, n.offers.latest.Load())
	n.offers.latest.Store(latest)
	return latest > max(n.replica.Tips().Locked.Seq, n.offers.givenUp)
}

// latestOffer names the read node with the latest lock that any validator has been shown, and returns that lock's seq. It runs on the loop.
func (n *node) latestOffer() (holder string, locked uint64) {
	address, locked := n.relays.FurthestFollower()
	holder = "the read node at " + address
	for v, o := range n.offers.standing {
		if o.locked > locked && n.steady() < o.until {
			holder, locked = fmt.Sprintf("a read node that follows validator %d", v), o.locked
		}
	}
	return holder, locked
}
