package sim

import (
	"cmp"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/transport/datagram"
	"kestrel/internal/transport/peer"
)

const (
	// As in package peer, a link is given up after linkSilence, and bulk messages wait for one for bulkPatience.
	linkSilence, bulkPatience = 1500 * ms, time.Second
	// udpOverhead is what UDP, IP and Ethernet add to a datagram.
	udpOverhead = 42
)

// A transport carries the validators' messages over the wires. The choice between UDP and TCP, the
// congestion windows, the measuring of delay and loss, and the parity are those that ship. The dialling is a model of package peer's.
type transport struct {
	*wires
	// paths are by sender, then addressee.
	paths [][]*path
	// pooledLoss is, by sender, the loss that all its paths share.
	pooledLoss []float64
	pools      []datagram.Pool
	// recentBytes counts the messages of each class, for the transcript.
	recentBytes [wire.Bulk + 1]int
}

// A pairing is what two validators share.
type pairing struct {
	live, bulk *connection
	// session numbers their keys for datagrams, which each live connection renews. They have some while keyed is set.
	session int
	keyed   bool
}

// A path is one validator's end of a pairing.
type path struct {
	*pairing
	t        *transport
	from, to chain.Validator
	back     *path
	meter    datagram.Meter
	// held are the bulk messages that wait for a connection.
	held []streamMessage
	// silent says that the core has been told that nothing arrives any more.
	silent bool
}

// newTransport gives each validator the host of its own index.
func newTransport(w *world) *transport {
	s := w.scenario
	t := &transport{wires: newWires(w, s.places), pooledLoss: make([]float64, w.size), pools: make([]datagram.Pool, w.size)}
	for v := range w.size {
		t.addHost(s.places.ValidatorSite(v)).loss = s.loss
		t.paths = append(t.paths, make([]*path, w.size))
	}
	for b := range chain.Validator(w.size) {
		for a := range b {
			t.pair(a, b)
		}
		w.every(datagram.ReviewInterval, datagram.ReviewInterval+ms, func() { t.review(b) })
	}
	return t
}

func (t *transport) pair(a, b chain.Validator) {
	both := new(pairing)
	there, back := &path{pairing: both, t: t, from: a, to: b}, &path{pairing: both, t: t, from: b, to: a}
	there.back, back.back, t.paths[a][b], t.paths[b][a] = back, there, there, back
	opened := func() {
		both.session, both.keyed = both.session+1, true
		there.begin()
		back.begin()
	}
	ended := func(closed bool) {
		// A connection that only fell silent says nothing about the datagrams.
		if closed || there.status().State == datagram.Unproven {
			both.keyed = false
			there.reportDown()
			back.reportDown()
		}
	}
	t.keepDialling(&both.live, t.hosts[a], t.hosts[b], linkSilence, opened, ended)
	t.keepDialling(&both.bulk, t.hosts[a], t.hosts[b], linkSilence, func() { there.sendHeld(); back.sendHeld() }, func(bool) {})
}

// clock is the time for the meters. Theirs counts from the zero time, which must be near, or the difference would not fit in a Duration.
func (t *transport) clock() time.Time { return time.Time{}.Add(t.w.now) }

// boot is for a validator's new process, which has measured nothing yet.
func (t *transport) boot(v chain.Validator) {
	t.hosts[v].boot()
	t.pooledLoss[v], t.pools[v] = 0, datagram.Pool{}
	for _, p := range t.paths[v] {
		if p != nil {
			p.meter, p.held, p.keyed = datagram.Meter{}, nil, false
		}
	}
}

// review probes a validator's idle paths, pools their loss, and reports a peer that is silent on both TCP and UDP.
func (t *transport) review(v chain.Validator) {
	if h := t.hosts[v]; h.life == 0 || h.paused() {
		return
	}
	for _, p := range t.paths[v] {
		if p == nil || !p.keyed {
			continue
		}
		if p.meter.Review(t.clock(), &t.pools[v]) {
			p.probe()
		}
		silent := !p.live.isOpen() && p.status().State == datagram.Silent
		if silent && !p.silent {
			p.reportDown()
		}
		p.silent = silent
	}
	t.pooledLoss[v] = t.pools[v].Finish()
}

// carry calls deliver when the message has arrived whole. It may be lost, or arrive twice.
func (t *transport) carry(from, to chain.Validator, class wire.Class, data []byte, deliver func()) {
	t.recentBytes[class] += len(data)
	p := t.paths[from][to]
	route := peerClasses[class].Route(len(data), p.live.isOpen(), p.status().State)
	if route.UDP {
		message := peerClasses[class].Datagram(data)
		message.Context = &assembly{deliver: deliver}
		p.sendDatagrams(&message)
	}
	if route.Live {
		p.live.send(t.hosts[from], len(data), deliver)
	}
	if route.Bulk {
		p.held = append(p.held, streamMessage{len(data), t.w.now, deliver})
		p.sendHeld()
	}
}

var peerClasses = [...]peer.Class{
	wire.Heartbeat: peer.Heartbeat, wire.Urgent: peer.Urgent, wire.Push: peer.Push, wire.Repair: peer.Repair,
	wire.HeartbeatAlone: peer.HeartbeatAlone, wire.Reliable: peer.Reliable, wire.Bulk: peer.Bulk,
}

func (p *path) begin() {
	p.meter.Restart()
	p.probe()
}

func (p *path) status() datagram.Status {
	if !p.keyed {
		return datagram.Status{}
	}
	return p.meter.StatusAt(p.t.clock())
}

func (p *path) reportDown() {
	if process := p.t.w.validators[p.from].process; process != nil {
		process.post(func() { process.core.Disconnected(p.to) })
	}
}

func (p *path) sendHeld() {
	if !p.bulk.isOpen() {
		return
	}
	for _, m := range p.held {
		if p.t.w.now-m.queuedAt < bulkPatience {
			p.bulk.send(p.t.hosts[p.from], m.size, m.deliver)
		}
	}
	p.held = nil
}

func (p *path) probe() { p.sendDatagrams(new(datagram.Message)) }

// An assembly is a message that has arrived once enough different shards of it have.
type assembly struct {
	shards [3]uint64
	count  int
	// needed tells a copy in smaller packets from the original, whose shards are of no use to it.
	needed  int
	deliver func()
}

func (a *assembly) add(index, needed int) {
	if needed < a.needed {
		return
	} else if needed > a.needed {
		*a = assembly{needed: needed, deliver: a.deliver}
	}
	if word, bit := &a.shards[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		if *word, a.count = *word|bit, a.count+1; a.count == needed {
			a.deliver()
		}
	}
}

// sendDatagrams gives the meter a message, unless that is nil, and sends the packets that it lets go.
func (p *path) sendDatagrams(message *datagram.Message) {
	t, from, to := p.t, p.t.hosts[p.from], p.t.hosts[p.to]
	if !p.keyed || from.life == 0 || t.w.scenario.udpBlocked {
		return
	}
	session, packets := p.session, p.meter.Send(nil, t.clock(), message, t.pooledLoss[p.from])
	for i := range packets {
		if from.datagramLoss > 0 && t.w.chance(from.datagramLoss) {
			continue
		}
		packet := &packets[i]
		var arrive func()
		var arrivedAt time.Duration
		arrive = func() {
			switch arrivedAt = cmp.Or(arrivedAt, t.w.now); {
			case to.paused(): // it waits in the socket
				to.do(arrive)
			case p.keyed && to.life != 0:
				if p.session == session && p.back.meter.Arrived(t.clock(), t.w.now-arrivedAt, packet) {
					p.back.sendDatagrams(nil)
				}
				if a, ok := packet.Message.Context.(*assembly); ok {
					a.add(packet.Shard())
				}
			}
		}
		t.send(from, to, packet.Size+udpOverhead-packetOverhead, arrive)
	}
}
