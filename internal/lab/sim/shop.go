package sim

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// shopHeartbeat is how long a node lets a subscription go without an event.
const shopHeartbeat = 400 * ms

// bareEventBytes is the size of an event without receipts.
const bareEventBytes = 270

// A line is the connection from a site's clients to one node. It is dialled again whenever it ends.
type line struct {
	from    *host
	to      *server
	conn    *connection
	backlog retry.Backlog
}

func (r *scenarioRun) newLine(from *host, to *server) *line {
	l := &line{from: from, to: to}
	r.wires.keepDialling(&l.conn, from, to.host, relaySilence, func() { l.backlog = retry.Backlog{} }, func(bool) {})
	return l
}

// call sends a small question. The node runs serve, and the client what that returns.
func (l *line) call(serve func() (answer func())) {
	conn := l.conn
	conn.send(l.from, smallBytes, func() { conn.send(l.to.host, smallBytes, serve()) })
}

// slow reports whether the server calls itself so.
func (s *server) slow() bool {
	if s.validator != nil {
		return s.validator.process != nil && s.validator.process.view.Slow
	}
	return s.follower != nil && s.follower.view.Slow
}

func (l *line) silent() bool { return l.from.w.now-l.conn.passedAt > retry.DefaultPatience }

// A shop follows the receipts of some payees at a read node, and moves between nodes by the rules of the Go client.
type shop struct {
	clients *clients
	// index is its place among all shops, and sharers counts those of its site.
	index, sharers int
	// lines lead to its nodes, the nearest first.
	lines  []*line
	course retry.Course

	// visit is nil while it pauses between nodes, and opened says that its node has answered.
	visit   *subscription
	opened  bool
	standby *subscription
	lookout *retry.Lookout
	heardAt time.Duration

	// What it has been told.
	head, locked *partial
	finalSlot    chain.Slot
}

// A subscription is a shop's visit to one node.
type subscription struct {
	feed
	shop *shop
	// toldAt and toldStale are of the node's latest event.
	toldAt    time.Duration
	toldStale bool
}

func (s *shop) subscribe() {
	w, l := s.clients.w, s.lines[s.course.Node]
	sub := &subscription{feed: feed{server: l.to, conn: l.conn}, shop: s}
	s.visit, s.opened, s.heardAt = sub, false, w.now
	sub.sendPartial = func(p *partial) (int, func()) {
		return headerBytes + shopReceiptBytes*s.receiptsIn(p, l.to), sub.event(api.EventPartial, p, func() { s.show(p) })
	}
	sub.sendLock = func(p *partial) (int, func()) {
		return smallBytes, sub.event(api.EventLocked, p, func() { s.lock(p) })
	}
	head, locked := s.head, s.locked
	l.conn.send(l.from, smallBytes, func() {
		if s.visit != sub {
			return
		}
		sub.sent, sub.sentLock, sub.toldAt, l.to.subscriptions = head, locked, w.now, append(l.to.subscriptions, sub)
		seq := l.to.head.Seq
		sub.conn.send(l.to.host, smallBytes, func() {
			if s.visit == sub {
				s.opened = true
				s.lookout.Opened(s.course.Node, seq, w.now)
			}
		})
		sub.pump()
	})
}

// receiptsIn returns how many of a partial block's receipts a node sends the shop. In a benchmark each site's shops share all
// the payees, and so are sent other sites' purchases too. Those are left out within a site, where they would only slow the simulator.
func (s *shop) receiptsIn(p *partial, from *server) int {
	if from.site == s.lines[0].from.site {
		return len(s.clients.purchasesIn(p)[s.index])
	}
	return int(p.Count) / s.sharers
}

// event notes that the node sends one now, and returns what happens when it arrives.
func (sub *subscription) event(kind api.EventType, at *partial, take func()) (deliver func()) {
	s, w := sub.shop, sub.server.w
	sub.toldAt, sub.toldStale = w.now, !sub.server.current()
	event := &api.Event{Type: kind, Position: chain.Position{Seq: at.Seq}, Stale: sub.toldStale, Slow: sub.server.slow()}
	return func() {
		if s.standby == sub {
			s.lookout.Standby.Heard(event, w.now)
		}
		if s.visit != sub {
			return
		}
		take()
		s.heardAt = w.now
		s.lookout.Heard(event, w.now)
		if s.course.LeavesStale(event) && !s.lookout.Stays(w.now) {
			s.fail()
		} else if !event.Stale {
			s.course.Served()
		}
	}
}

// beat sends a heartbeat if there has been no event for a while, or the node's staleness has changed.
func (sub *subscription) beat() {
	if server := sub.server; server.w.now-sub.toldAt >= shopHeartbeat || sub.toldStale == server.current() {
		sub.conn.send(server.host, smallBytes, sub.event(api.EventHeartbeat, sub.sent, func() {}))
	}
}

// standBy replaces the shop's second subscription with one at a node. It brings no receipts.
func (s *shop) standBy(node int) {
	w, l := s.clients.w, s.lines[node]
	sub := &subscription{feed: feed{server: l.to, conn: l.conn}, shop: s}
	sub.sendPartial = func(p *partial) (int, func()) { return bareEventBytes, sub.event(api.EventPartial, p, nil) }
	sub.sendLock = func(p *partial) (int, func()) { return bareEventBytes, sub.event(api.EventLocked, p, nil) }
	s.standby.end()
	s.standby = sub
	l.conn.send(l.from, smallBytes, func() {
		if s.standby == sub {
			sub.sent, sub.sentLock, sub.toldAt, l.to.subscriptions = l.to.locked, l.to.locked, w.now, append(l.to.subscriptions, sub)
			sub.pump()
		}
	})
}

func (sub *subscription) end() {
	if sub != nil {
		sub.server.subscriptions = slices.DeleteFunc(sub.server.subscriptions, func(other *subscription) bool { return other == sub })
		sub.sent = nil
	}
}

// leave closes the connection, as the clients do, so that what the node has queued is never sent. But here others may share it.
func (s *shop) leave() {
	sub := s.visit
	sub.end()
	s.standby.end()
	s.visit, s.standby = nil, nil
	if sub.server.validator == nil && sub.conn.isOpen() && !slices.ContainsFunc(sub.server.subscriptions, func(other *subscription) bool { return other.conn == sub.conn }) {
		sub.conn.close(s.lines[0].from)
	}
}

func (s *shop) moveTo(node int) {
	s.leave()
	s.course.Node = node
	s.subscribe()
}

func (s *shop) fail() {
	w := s.clients.w
	s.leave()
	pause, _ := s.course.Recover(nil, w.now, w.Float64())
	w.after(pause, s.subscribe)
}

// look ends a visit that has failed, or asks other nodes whether they are ahead.
func (s *shop) look() {
	w, visit := s.clients.w, s.visit
	switch {
	case visit == nil:
	case !visit.conn.isOpen() || w.now-s.heardAt > retry.DefaultPatience:
		s.fail()
	case visit.conn.openedAt > s.heardAt: // It asked while the line was being dialled.
		s.subscribe()
	case s.opened:
		if node, outrun := s.lookout.Outrun(w.now); outrun {
			s.moveTo(node)
			return
		} else if node, renew := s.lookout.Standby.Renew(w.now); renew {
			s.standBy(node)
		}
		for _, node := range s.lookout.Look(w.now) {
			l := s.lines[node]
			l.call(func() func() {
				asOf := l.to.asOf()
				return func() {
					if s.visit == visit && s.lookout.Prefers(node, asOf, w.now) {
						s.moveTo(node)
					}
				}
			})
		}
	}
}

// show takes a partial block, which revokes any that the shop has been shown after its parent.
func (s *shop) show(p *partial) {
	for ; s.head != p.parent; s.head = s.head.parent {
		for _, purchase := range s.clients.purchasesIn(s.head)[s.index] {
			if purchase.paidIn == s.head {
				purchase.revoke()
			}
		}
	}
	s.head = p
	for _, purchase := range s.clients.purchasesIn(p)[s.index] {
		purchase.pay(p)
	}
}

func (s *shop) lock(p *partial) {
	s.locked, s.finalSlot = p, p.final().Slot
	s.clients.run.noteFinal(p.final())
}
