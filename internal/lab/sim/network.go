package sim

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/wire"
)

// sendBuffer is how long a message can still be lost with its sender.
const sendBuffer = 2 * ms

// The network carries messages between validators.
type network struct {
	w     *world
	links [][]link // by sender, then addressee
	// checked keeps the signed messages, so that each is verified once and not at every validator.
	checked map[string]parcel
	batch   chain.Batch
	// transport takes the place of the links in a run that has limits.
	transport *transport
	// sent counts all messages, by class.
	sent [wire.Bulk + 1]struct{ messages, bytes int }
}

// A link is one direction between two validators. Each of its faults lasts until a time.
type link struct {
	latency, lastArrival time.Duration
	// A cut link loses all that arrives, and a held one delivers it when the fault ends, as TCP would.
	cutUntil, heldUntil, lossyUntil, slowUntil time.Duration
	// A starved link carries only heartbeats.
	starvedUntil time.Duration
}

// A parcel is a checked message, or a checked sub-block.
type parcel struct {
	message consensus.Message
	sub     lane.Verified
	// relayed is the whole message, if its addressee is to pass the sub-block on.
	relayed []byte
	// data is the message as it was encoded, and epoch the one that its sender was in.
	data  []byte
	epoch chain.Epoch
	// aboutSeals says that it has only its data, which is for the Sealer.
	aboutSeals bool
}

func newNetwork(w *world) network {
	n := network{w: w, links: make([][]link, w.size), checked: map[string]parcel{}}
	if w.scenario != nil {
		n.transport = newTransport(w)
	}
	for from := range n.links {
		n.links[from] = make([]link, w.size)
		for to := range from {
			latency := w.between(w.latency/10, w.latency)
			n.links[from][to].latency, n.links[to][from].latency = latency, latency
		}
	}
	return n
}

func (n *network) send(from *process, to chain.Validator, class wire.Class, data []byte) {
	n.dispatch(from, to, class, data, n.open(from, data))
}

// dispatch sends a message that has been opened.
func (n *network) dispatch(from *process, to chain.Validator, class wire.Class, data []byte, parcel parcel) {
	w := n.w
	if parcel.data == nil {
		return
	}
	w.trace = crc32.Update(w.trace, crc32.IEEETable, binary.BigEndian.AppendUint64([]byte{byte(to)}, uint64(w.now)))
	w.trace = crc32.Update(w.trace, crc32.IEEETable, data)
	n.sent[class].messages++
	n.sent[class].bytes += len(data)
	if n.transport == nil {
		n.sendOverLink(from, to, class, parcel)
		return
	}
	n.transport.carry(from.index, to, class, data, func() {
		if addressee := w.validators[to].process; addressee != nil {
			addressee.receive(from.index, parcel)
		}
	})
}

// sendOverLink has no limit on bandwidth. It loses, repeats and reorders whole messages, of whatever class.
func (n *network) sendOverLink(from *process, to chain.Validator, class wire.Class, parcel parcel) {
	w, l := n.w, &n.links[from.index][to]
	if class != wire.Heartbeat && w.now < l.starvedUntil {
		return
	}
	var queued time.Duration
	if class == wire.Bulk {
		queued = w.between(ms, 30*ms)
	}
	unruly := w.unruly
	if w.now >= w.healAt {
		unruly = 0
	} else if w.now < l.lossyUntil {
		unruly = 0.3
	}
	if w.chance(unruly) {
		return
	}
	arrival := w.now + queued + l.latency + w.between(0, l.latency/8)
	if w.now < l.slowUntil {
		arrival += w.between(50*ms, 300*ms)
	}
	if queued == 0 {
		arrival = max(arrival, l.lastArrival)
		l.lastArrival = arrival
	}
	if w.chance(unruly) {
		arrival += w.between(0, 150*ms)
	}
	n.carry(from, to, parcel, arrival)
	if w.chance(unruly) {
		n.carry(from, to, parcel, arrival+w.between(0, pick(w.dice, 20*ms, 2*time.Second)))
	}
}

// carry delivers to whichever process the addressee is running by then.
func (n *network) carry(from *process, to chain.Validator, p parcel, arrival time.Duration) {
	w, l, sentAt := n.w, &n.links[from.index][to], n.w.now
	w.after(arrival-w.now, func() {
		switch addressee := w.addressee(from.validator, to); {
		case w.now < l.heldUntil:
			n.carry(from, to, p, l.heldUntil)
		case w.now < l.cutUntil || addressee == nil:
		case from.dead && from.diedAt-sentAt < sendBuffer && w.chance(0.5):
		case (w.changesValidators() || w.ending != nil) && !n.admits(from, addressee, p):
		default:
			addressee.receive(from.index, p)
		}
	})
}

// open decodes and checks a message as its addressee would, and shows it to the record.
func (n *network) open(from *process, data []byte) parcel {
	if p, ok := n.checked[string(data)]; ok {
		return p
	}
	w := n.w
	if inner := mempool.Relayed(data); inner != nil {
		p := n.open(from, inner)
		p.relayed = data
		return p
	}
	message, sub, err := consensus.Decode(from.core.Network, from.index, data)
	if errors.Is(err, chain.ErrEpoch) && from.locked.outside {
		return parcel{} // its peers drop what it says of a branch that they know to be dead
	} else if err != nil {
		w.fail("%s sent a message that its peers reject: %v", from.name, err)
	}
	p := parcel{message: message, data: data, epoch: from.core.Network.Epoch}
	if sub != nil {
		p.sub = n.verify(from, sub)
	}
	ballots, raft := consensus.Inspect(message)
	for _, ballot := range ballots {
		from.speakIn(ballot.Term)
		w.record.vote(from, ballot)
	}
	if raft != nil {
		from.checkRaft(raft)
	}
	if sub != nil || raft != nil && len(raft.Entries) > 0 {
		n.checked[string(data)] = p
	}
	return p
}

// verify checks the owner's signature and the payers'. It leaves out the crowd's, which have none.
func (n *network) verify(from *process, sub *chain.SubBlock) lane.Verified {
	signed := *sub
	if slices.ContainsFunc(sub.Payments, fromCrowd) {
		signed.Payments = slices.DeleteFunc(slices.Clone(sub.Payments), fromCrowd)
	}
	if _, bad := lane.VerifySubBlocks(from.core.Network, &n.batch, []*chain.SubBlock{&signed}); len(bad) > 0 != n.w.holdsForgery(sub) {
		n.w.fail("%s sent a sub-block with a bad signature, or a forgery that passes its check", from.name)
	}
	return lane.Recalled(sub)
}

// hangUp tells the peers of a dead process that its links have closed, after all that it had sent.
func (n *network) hangUp(from *process) {
	if t := n.transport; t != nil {
		t.kill(t.hosts[from.index])
		return
	}
	for to, v := range n.w.validators {
		if peer, l := v.process, &n.links[from.index][to]; peer != nil {
			n.w.after(max(l.latency, l.lastArrival-n.w.now), func() {
				peer.post(func() { peer.core.Disconnected(from.index) })
			})
		}
	}
}
