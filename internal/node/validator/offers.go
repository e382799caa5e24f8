package validator

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// A read node hands its blocks back to one validator, but an order to any other would resume the chain without them.
// So a waiting validator keeps telling the others of a lock that a follower has proven, until it has that itself.
//
//	offer = kind ‖ seq
const kindOffer = kindForwardReply + 1

// offerLifetime outlasts lost messages, and a read node's move to another validator.
const offerLifetime = 3 * time.Second

// An offer is a lock that a read node has proven to a validator. It counts until a steady time.
type offer struct {
	locked uint64
	until  time.Duration
}

// tellOffer is called every operatorPoll.
func (n *node) tellOffer() {
	_, locked := n.relays.FurthestFollower()
	if beyond, waiting := n.Awaits(); !waiting || locked <= beyond {
		return
	}
	n.noteOffer(n.self, locked)
	message := wire.AppendNumbers([]byte{kindOffer}, locked)
	for _, v := range n.replica.Network().Voters() {
		if v != n.self {
			n.Send(v, wire.Urgent, message)
		}
	}
}

func (n *node) hearOffer(from chain.Validator, data []byte) error {
	d := chain.NewDecoder(data[1:])
	locked := d.Uint64()
	if err := d.Finish(); err != nil {
		return err
	}
	n.noteOffer(from, locked)
	return nil
}

func (n *node) noteOffer(to chain.Validator, locked uint64) {
	n.post(func() { n.offers[to] = offer{locked, n.steady() + offerLifetime} })
}

// latestOffer names the read node with the latest lock that any validator has been shown, and returns that lock's seq. It runs on the loop.
func (n *node) latestOffer() (holder string, locked uint64) {
	address, locked := n.relays.FurthestFollower()
	holder = "the read node at " + address
	for v, o := range n.offers {
		if o.locked > locked && n.steady() < o.until {
			holder, locked = fmt.Sprintf("a read node that follows validator %d", v), o.locked
		}
	}
	return holder, locked
}
