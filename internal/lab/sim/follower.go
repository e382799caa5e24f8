package sim

import (
	"strconv"
	"time"

	"kestrel/internal/protocol/tree"
	"kestrel/internal/transport/stripe"
)

// relaySilence is how long a link between read nodes may be silent.
const relaySilence = 3 * time.Second

// A follower is the process of a scenario's read node. Whom it follows, and when it is stale, is decided by the tree.Node that ships.
// It executes nothing, and only takes the time that executing would. The read nodes of the weathers have a real replica instead, and no links.
type follower struct {
	*server
	name    string
	node    *tree.Node
	view    tree.View
	uplinks map[tree.Link]*session
	// It decodes one partial block at a time, and is busy until busyUntil.
	wakeAt, busyUntil time.Duration
	// decoded is the latest that it has begun to decode. A second copy costs nothing.
	decoded *partial
	stalls  tree.StallMeter
	napping bool
	// verdictsChecked counts the accepted sub-blocks whose verdicts it has been held to.
	verdictsChecked int
}

func (s *server) startFollower() {
	if s.life != 0 {
		return
	}
	s.boot()
	s.open()
	f := &follower{server: s, name: "r" + strconv.Itoa(s.id-s.w.size), uplinks: map[tree.Link]*session{}}
	s.follower, f.node = f, tree.NewNode(s.treeID(), s.seeds, progressOf(s.head, s.locked))
	f.step()
}

func (s *server) stopFollower() {
	s.follower = nil
	s.run.wires.kill(s.host)
}

func progressOf(head, locked *partial) tree.Progress {
	return tree.ProgressOf(&head.Header, &locked.Header, &locked.final().Header)
}

// report tells the tree of something that happened on a link, unless the read node has closed that or died.
func (f *follower) report(s *session, tell func()) {
	f.do(func() {
		if f.follower == f && f.uplinks[s.link] == s {
			tell()
			f.step()
		}
	})
}

func (f *follower) step() {
	w := f.w
	actions, again := f.node.Step(w.now)
	for _, action := range actions {
		f.perform(action)
	}
	last := f.view
	if f.view = f.node.View(); f.view.Fresher(&last) {
		f.tellAll()
	}
	f.checkOverdue()
	if at := w.now + again; f.wakeAt <= w.now || at < f.wakeAt {
		f.wakeAt = at
		f.after(again, func() {
			if f.wakeAt == at {
				f.step()
			}
		})
	}
}

func (f *follower) perform(action tree.Action) {
	s, now, head, locked := f.uplinks[action.Link], f.w.now, f.head, f.locked
	switch action.Verb {
	case tree.Dial:
		id, _ := strconv.Atoi(action.URL)
		f.dial(action.Link, f.run.servers[id])
	case tree.Ping:
		s.conn.send(f.host, smallBytes, func() { s.answerPing(now) })
	case tree.Follow:
		f.w.say("r%d asks to follow host %d: %s", f.id-f.w.size, s.server.id, action.Reason)
		s.conn.send(f.host, smallBytes, func() { s.answerFollow(head, locked, action.Need) })
	case tree.Unfollow:
		s.conn.send(f.host, smallBytes, s.unfollow)
	case tree.Close:
		if delete(f.uplinks, action.Link); s != nil {
			s.conn.close(f.host)
		}
	}
}

func (f *follower) dial(link tree.Link, to *server) {
	s := &session{feed: feed{server: to, pacer: &pacer{Window: stripe.NewWindow(), to: f.host}}, link: link, client: f}
	f.uplinks[link] = s
	s.sendPartial = func(p *partial) (int, func()) {
		size := headerBytes + relayedReceiptBytes*int(p.Count)
		if to.loss > 0 {
			size += size / 4 // parity
		}
		return size, func() {
			f.report(s, func() { f.node.Arrived(f.w.now, link, tipOf(p)) })
			f.decode(s, p, nil)
		}
	}
	s.sendLock = func(p *partial) (int, func()) {
		return smallBytes + voteBytes*f.w.majority(), func() { f.decode(s, nil, p) }
	}
	s.conn = f.run.wires.dial(f.host, to.host, relaySilence, s.accept, func(bool) {
		s.end()
		f.report(s, func() { delete(f.uplinks, link); f.node.Closed(f.w.now, link) })
	})
}

// decode takes a partial block or a lock, after those that came before it.
func (f *follower) decode(s *session, shown, lock *partial) {
	if shown != nil && f.head.extends(shown) {
		return
	}
	if f.busyUntil = max(f.busyUntil, f.w.now); shown != nil && (f.decoded == nil || !f.decoded.extends(shown)) {
		f.busyUntil, f.decoded = f.busyUntil+decodeCost*time.Duration(shown.Count), shown
	}
	f.after(f.busyUntil-f.w.now, func() {
		f.report(s, func() {
			head, locked := f.choose(shown, lock)
			if f.node.Follows(s.link) && (head != f.head || locked != f.locked) {
				f.advance(head, locked)
				f.node.Advanced(f.w.now, progressOf(head, locked))
			}
		})
	})
}

// choose returns the chain after a partial block or a lock. A read node leaves its branch only for one of a higher term, or one that is locked.
func (f *follower) choose(shown, lock *partial) (head, locked *partial) {
	head, locked = f.head, f.locked
	switch {
	case shown != nil && (shown.parent == head || shown.Term > head.Term && shown.extends(locked)):
		head = shown
	case lock != nil && lock.Seq > locked.Seq:
		if locked = lock; !head.extends(lock) {
			head = lock
		}
	}
	return head, locked
}
