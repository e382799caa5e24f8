package sim

import (
	"slices"
	"strconv"
	"time"

	"kestrel/internal/protocol/tree"
)

const (
	// These are the bytes of a partial block's header, of each of its receipts on the way to a read node and to a shop, and of a small message.
	headerBytes, relayedReceiptBytes, shopReceiptBytes, smallBytes = 350, 25, 450, 150
	// voteBytes is what each signer adds to a certificate.
	voteBytes = 65
	// shopWindow is how many partial blocks may be on their way to one shop. It stands for the socket's buffers.
	shopWindow = 8
	// serverTick is how often a server looks for heartbeats that are due.
	serverTick = 20 * ms
)

// A server is a validator or a read node, as the read nodes and shops of a scenario see it.
// It passes on the record's partial blocks, with their true sizes. Only validators have ledgers.
type server struct {
	*host
	run *scenarioRun
	// It has either a validator, or a follower while its process runs.
	validator *validator
	follower  *follower
	seeds     []string

	head, locked *partial
	// backup is the lock in the copy of its disk that a rewind restores.
	backup *partial
	seats  tree.Seats
	// sessions are the links from read nodes.
	sessions      []*session
	subscriptions []*subscription

	// speed is the share of its processors that an uneven host has just now.
	speed float64

	// struck says that a fault has targeted it. silence is the longest time between two partial blocks, under load.
	struck              bool
	advancedAt, silence time.Duration
}

// url is its name among the read nodes.
func (s *server) url() string { return strconv.Itoa(s.id) }

func (s *server) treeID() tree.ID { return tree.ID(s.id<<16 + s.life) }

// open is for a new process.
func (s *server) open() {
	s.seats, s.sessions, s.subscriptions = tree.Seats{Capacity: tree.ReaderCapacity}, nil, nil
	if s.validator != nil {
		s.seats.Capacity = tree.ValidatorCapacity
	}
	s.every(serverTick, func() {
		for _, session := range s.sessions {
			if s.w.now-session.toldAt > tree.Heartbeat-serverTick {
				session.tell(0)
			}
		}
		for _, sub := range s.subscriptions {
			sub.beat()
		}
	})
}

func (s *server) current() bool {
	if s.validator != nil {
		return s.validator.process != nil && s.validator.current()
	}
	return s.follower != nil && s.follower.view.Stale(s.w.now) == ""
}

// advance changes the server's chain, and tells those who follow it.
func (s *server) advance(head, locked *partial) {
	w, moved := s.w, head != s.head
	if moved && s.run.underLoad() {
		s.silence = max(s.silence, w.now-s.advancedAt)
	}
	s.head, s.locked = head, locked
	for _, session := range s.sessions {
		session.pump()
	}
	var executing time.Duration
	if moved {
		s.advancedAt, executing = w.now, showCost*time.Duration(head.Count)
		s.tellAll()
	}
	s.after(executing, func() {
		for _, sub := range s.subscriptions {
			sub.pump()
		}
	})
}

func (s *server) tellAll() {
	for _, session := range s.sessions {
		session.tell(0)
	}
}

func (s *server) referrals() (urls []string) {
	const most = 12
	if s.follower != nil {
		urls = s.follower.node.Referrals(s.w.now)
	}
	for _, i := range s.w.Perm(len(s.sessions)) {
		urls = append(urls, s.sessions[i].client.url())
	}
	return urls[:min(len(urls), most)]
}

// A feed sends a server's chain down a connection, from what the other end already has.
type feed struct {
	server *server
	conn   *connection
	// sent and sentLock are the latest that the other end has been sent. Nothing is while sent is nil.
	sent, sentLock *partial
	// underWay counts the partial blocks that have not arrived.
	underWay int
	// pacer is nil if the other end is a shop.
	pacer *pacer
	// sendPartial and sendLock return the size of a message, and what the other end does with it.
	sendPartial, sendLock func(*partial) (size int, deliver func())
}

func (f *feed) pump() {
	s := f.server
	if f.sent == nil {
		return
	}
	for f.lacksHead() {
		next := s.head
		for !f.sent.extends(next.parent) {
			next = next.parent
		}
		if f.pacer == nil && f.underWay >= shopWindow || f.pacer != nil && !f.pacer.allows(f, next) {
			break
		}
		f.sent = next
		f.underWay++
		size, deliver := f.sendPartial(next)
		f.send(size, func() { f.underWay--; deliver(); s.do(f.pump) })
	}
	lock := s.locked
	for lock.Seq > f.sent.Seq {
		lock = lock.parent
	}
	if lock.Seq > f.sentLock.Seq && f.sent.extends(lock) {
		f.sentLock = lock
		size, deliver := f.sendLock(lock)
		f.send(size, deliver)
	}
}

func (f *feed) send(size int, deliver func()) {
	if f.pacer != nil {
		deliver = f.pacer.note(f, size, deliver)
	}
	f.conn.send(f.server.host, size, deliver)
}

// lacksHead reports whether the server's chain extends or supersedes the other end's.
func (f *feed) lacksHead() bool {
	s := f.server
	return !f.sent.extends(s.head) && s.head.extends(f.sentLock) && (s.head.Term >= f.sent.Term || s.locked.Seq > f.sentLock.Seq && !f.sent.extends(s.locked))
}

// A session is a link from a read node to a server, with the server's side of the relay protocol.
type session struct {
	feed
	link   tree.Link
	seat   tree.Seat
	client *follower
	pings  int
	toldAt time.Duration
}

// accept takes a new link, or refers it onwards.
func (s *session) accept() {
	if server := s.server; len(server.sessions) < server.seats.Links {
		server.sessions = append(server.sessions, s)
		s.client.report(s, func() { s.client.node.Connected(s.link) })
	} else {
		s.refer()
		s.conn.close(server.host)
	}
}

// reply sends a small message to the read node's place in the tree.
func (s *session) reply(hear func(node *tree.Node)) {
	s.conn.send(s.server.host, smallBytes, func() { s.client.report(s, func() { hear(s.client.node) }) })
}

func (s *session) refer() {
	urls := s.server.referrals()
	s.reply(func(node *tree.Node) { node.Referred(s.server.w.now, urls) })
}

func (s *session) answerPing(echo time.Duration) {
	if s.tell(echo); s.pings%10 == 0 {
		s.refer()
	}
	s.pings++
}

func (s *session) answerFollow(head, locked *partial, need tree.Need) {
	w := s.server.w
	granted := s.server.seats.Take(w.now, &s.seat, need)
	s.reply(func(node *tree.Node) { node.Answered(w.now, s.link, granted) })
	if granted {
		s.sent, s.sentLock = head, locked
		s.pump()
	}
}

func (s *session) unfollow() {
	s.sent = nil
	s.server.seats.Vacate(s.server.w.now, &s.seat)
}

func (s *session) end() {
	if i := slices.Index(s.server.sessions, s); i >= 0 {
		s.unfollow()
		s.server.sessions = slices.Delete(s.server.sessions, i, i+1)
	}
}

// tell sends the server's status.
func (s *session) tell(echo time.Duration) {
	server, w := s.server, s.server.w
	status := tree.Status{Clock: w.now, Echo: echo, Age: tree.MaxAge, Head: tipOf(server.head), Path: []tree.ID{server.treeID()}}
	status.Room, status.Spare = server.seats.Offer(w.now, s.seat)
	if f := server.follower; f != nil {
		status.Age, status.Path, status.Lane, status.Cost = f.view.Age(w.now), f.view.Path, f.view.Lane, f.view.Cost
		status.Slow = f.view.Slow
		if echo != 0 {
			status.Vacancy = f.view.Vacancy
		}
	} else if status.Lane = server.validator.index; server.current() {
		status.Age = 0
	}
	if v := server.validator; v != nil && v.process != nil {
		status.Slow = v.process.view.Slow
	}
	if echo == 0 {
		s.toldAt = w.now
	}
	s.reply(func(node *tree.Node) { node.Heard(w.now, s.link, status) })
}

func tipOf(p *partial) tree.Tip { return tree.Tip{Term: p.Term, Seq: p.Seq} }
