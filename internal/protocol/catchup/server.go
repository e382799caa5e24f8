package catchup

import (
	"cmp"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const (
	// A peer is sent our snapshot in place of history, if that is shorter and saves it snapshotPayments or over snapshotGap partial blocks.
	// Less is executed in a few seconds, and leaves no gap that would have to be filled.
	snapshotPayments, snapshotGap = 2_000_000, 600
	// One answer holds at most MaxRun partial blocks, and stops soon after ChunkSize bytes.
	MaxRun    = 64
	ChunkSize = 1 << 20
	// A feed runs at most so many bytes, and so many answers, ahead of its receiver's word. It starts with leastWindow.
	leastWindow, windowBytes, WindowAnswers = 16 << 10, 8 << 20, 16
	// An answer that takes slowAnswer longer than the round trip to be acknowledged has waited in a queue.
	slowAnswer = 200 * time.Millisecond
	// A peer that sheds is kept sheddingAnswers ahead, however late its word comes. That waits for its processors, which must never wait for us.
	sheddingAnswers = 6
	// fullLinkRest is well within the second for which an asker waits.
	fullLinkRest = 400 * time.Millisecond
	// A validator feeds FanOut peers at once. It turns others away, but none for longer than AnswerTimeout.
	FanOut = 2
	// DefaultBriefFrom is how many payments a peer must lack to be sent them in brief. Their sub-blocks would take about 800 KB.
	DefaultBriefFrom = 5_000
	// briefRun is the size of an answer in brief. Its receiver passes on nothing, and hears nothing, until it has executed all of it.
	briefRun = ChunkSize / 4
)

// A Server sends locked history, or a snapshot, to the peers that ask.
type Server struct {
	// Beside makes a call that reads a snapshot and sends it. Its owner may have it use another goroutine, if Send allows that, but must keep the calls in order.
	Beside func(call func())

	*Source
	replica   *replica.Writer
	peers     *health.Monitor
	send      Send
	feeds     []feed
	briefFrom uint64
	// snapshotFrom is snapshotPayments.
	snapshotFrom uint64
}

// NewServer returns a server of what the replica and its store hold. It only reads them.
// A peer that lacks briefFrom payments gets them in brief. Zero means the default.
func NewServer(r *replica.Writer, s *store.Store, peers *health.Monitor, send Send, briefFrom uint64) *Server {
	return &Server{
		Source: &Source{replica: r.Reader, store: s, Last: func() uint64 { return r.Locked().Header.Seq }},
		Beside: func(call func()) { call() }, replica: r, peers: peers, send: send,
		feeds: make([]feed, len(peers.Peers)), briefFrom: cmp.Or(briefFrom, DefaultBriefFrom), snapshotFrom: snapshotPayments,
	}
}

// Hear takes a peer's request, for Step to answer.
// running says that we are keeping up with a chain that runs, whose messages history must not delay.
func (s *Server) Hear(now time.Duration, from chain.Validator, want *Request, running bool) {
	f, gain, full := &s.feeds[from], 3, running && s.peers.HasStandingQueue(from)
	if full || running && s.peers.QueueingTo(from) {
		gain = 0
	} else if running {
		gain = 1
	}
	f.hear(now, want, s.peers.Peers[from].Distance(), gain)
	f.crowded = gain == 0 && f.window == leastWindow
	// Even one answer in each round trip is twice the chain's pace. A peer that is nearly level is soon done, and need not wait.
	if f.restUntil = 0; full && want.Onward && f.snapshot == nil && f.window == leastWindow && want.Seq+RaftReach < s.locked() {
		f.restUntil = now + fullLinkRest
	}
}

// A feed is the history that we are sending to one peer.
//
// It does not wait to be asked for each answer, and passes on what we lock the moment that we do.
// So when many validators need the same history from few, it flows down a tree.
type feed struct {
	// wants is a request that has had no answer yet.
	wants *Request
	// next is the first seq that has not been sent, or 0 if no feed is open.
	next uint64
	// snapshot is what has not been sent of the one that the peer is loading, if it is. The unheard answers are then its chunks.
	snapshot *snapshotFeed
	unheard  []sentAnswer
	askedAt  time.Duration
	// window is how many bytes may be unheard. It doubles in each round trip while answers arrive promptly, and halves
	// while there is a queue on the way. So history takes only what the links can spare, and never crowds out the running chain.
	// A chain that stands still may be waiting for this very history, and then only slow answers hold the window back.
	window   int
	halvedAt time.Duration
	// restUntil holds the next answer back, if the link is still full when the window can shrink no further.
	restUntil time.Duration
	// brief says that the peer is sent receipts in place of sub-blocks, because it has been far behind or the way has been crowded.
	brief bool
	// crowded says that the latest request found a queue on the way, and a window that can shrink no further.
	// Whole history would then come hardly faster than the chain grows.
	crowded bool
	// turnedAwayAt is when we first had no room to send the peer the history up to denied.
	turnedAwayAt time.Duration
	denied       uint64
}

type sentAnswer struct {
	// last is its last seq, or the offset of its last byte in a snapshot.
	last uint64
	size int
	at   time.Duration
}

// hear takes a request. The window grows by gain bytes for each that it acknowledges. A gain of 0 means that there is a queue.
func (f *feed) hear(now time.Duration, want *Request, distance time.Duration, gain int) {
	if want.Onward && f.snapshot.hasPassed(want) {
		f.askedAt, f.snapshot.ahead = now, true
		f.acknowledge(now, want.Snapshot.Offset, distance, gain, snapshotWindow)
		return
	}
	if f.snapshot = nil; !want.Onward || !f.open(now) {
		f.window = leastWindow
	}
	switch f.askedAt = now; {
	case want.Seq == 0:
		f.wants, f.next = nil, 0
	case want.Onward && f.next != 0 && want.Snapshot.Offset == 0:
		f.next = max(f.next, want.Seq) // An earlier feed has brought it more. It would not acknowledge a repeat, and the window would stay shut.
		f.acknowledge(now, want.Seq, distance, gain, windowBytes)
	default:
		f.wants, f.next, f.unheard = want, 0, nil
	}
}

// acknowledge takes the peer's word that it has all answers before a place.
func (f *feed) acknowledge(now time.Duration, before uint64, distance time.Duration, gain, widest int) {
	for ; len(f.unheard) > 0 && f.unheard[0].last < before; f.unheard = f.unheard[1:] {
		if answer := f.unheard[0]; gain > 0 && now-answer.at <= distance+slowAnswer {
			f.window = min(f.window+gain*answer.size, widest)
		} else if answer.at >= f.halvedAt { // Those sent before that have met the same queue.
			f.window, f.halvedAt = max(f.window/2, leastWindow), now
		}
	}
}

func (f *feed) open(now time.Duration) bool { return f.next != 0 && now-f.askedAt < AnswerTimeout }

func (f *feed) hasRoom() bool {
	bytes := 0
	for _, answer := range f.unheard {
		bytes += answer.size
	}
	return bytes == 0 || bytes < f.window/2 && len(f.unheard) < WindowAnswers
}

// Step sends each peer its next answer, once it has paid for those before. It returns when to call again.
func (s *Server) Step(now time.Duration) (wake time.Duration) {
	wake = never
	for v := range s.feeds {
		f, asker := &s.feeds[v], &s.peers.Peers[v]
		more := f.open(now) && f.next <= s.locked() || f.snapshot.hasMore()
		if f.wants == nil && (!more || now < f.restUntil || !f.hasRoom() && !s.keepsAhead(chain.Validator(v))) {
			continue
		}
		if asker.PaidUpAt <= now {
			s.serve(now, chain.Validator(v))
		}
		wake = min(wake, max(asker.PaidUpAt, now))
	}
	return wake
}

// keepsAhead reports whether a peer is due another answer of history, whatever the window.
func (s *Server) keepsAhead(v chain.Validator) bool {
	f := &s.feeds[v]
	return s.peers.Flow.PeerSheds(v) && f.snapshot == nil && len(f.unheard) < sheddingAnswers
}

func (s *Server) locked() uint64 { return s.replica.Locked().Header.Seq }

func (s *Server) serve(now time.Duration, to chain.Validator) {
	f, asker := &s.feeds[to], &s.peers.Peers[to]
	want := f.wants
	switch f.wants = nil; {
	case want == nil && f.snapshot != nil:
		asker.ChargeFor(now, s.sendNextChunk(now, to))
	case want == nil:
		if answer := s.nextAnswer(now, to, f.next); answer != nil {
			asker.Charge(now, s.send(to, answer))
		}
	case want.Snapshot.Offset == 0 && s.turnsAway(now, f, want.Seq):
		asker.Charge(now, s.send(to, new(StoredHistory)))
	default:
		asker.ChargeFor(now, s.sendFirst(now, to, want))
	}
}

// turnsAway reports whether a peer had better ask someone else. Many who share one
// source all advance in step, so that none ever has anything to give another.
func (s *Server) turnsAway(now time.Duration, asker *feed, from uint64) bool {
	open := 0
	for v := range s.peers.Living() {
		if s.feeds[v].open(now) {
			open++
		}
	}
	if open < FanOut {
		return false
	}
	if from > asker.denied {
		asker.turnedAwayAt, asker.denied = now, s.locked()
	}
	return now-asker.turnedAwayAt < AnswerTimeout
}

// sendFirst opens a feed, or sends part of a snapshot if that is much nearer or all we have. It returns the answer's size.
// A snapshot comes without a proof only if we have no history for the asker either. The asker then logs that.
func (s *Server) sendFirst(now time.Duration, to chain.Validator, want *Request) int {
	offer, ok := s.replica.Snapshots.OfferSnapshot(want.Seq-1, want.Snapshot)
	var proof *chain.Ancestor
	if ok && want.Locked > 0 {
		proof, _ = s.replica.Ancestry().Prove(want.Locked, offer.Seq)
	}
	unproven := want.Locked > 0 && proof == nil
	if f := &s.feeds[to]; !ok || unproven || !s.replica.Snapshots.BeatsHistory(offer, want.Seq-1, s.leastGain(want.Seq, offer.Seq)) {
		f.brief = s.peers.Flow.PeerBacksOff(to)
		if answer := s.nextAnswer(now, to, want.Seq); answer != nil {
			return len(s.send(to, answer))
		}
	}
	switch {
	case !ok:
		return len(s.send(to, new(StoredHistory)))
	case unproven:
		return s.serveSnapshot(to, offer, nil, 1) // the asker will not use it
	}
	s.feeds[to].snapshot = &snapshotFeed{SnapshotOffer: offer, locked: want.Locked, proof: proof}
	return s.sendNextChunk(now, to)
}

// leastGain returns how many partial blocks a snapshot must save, given those that it would.
func (s *Server) leastGain(first, last uint64) uint64 {
	if s.replica.PaymentsBetween(first, last) >= s.snapshotFrom {
		return 0
	}
	return snapshotGap
}

// nextAnswer moves a feed on from a seq. If we lack that, it closes the feed and returns nil.
func (s *Server) nextAnswer(now time.Duration, to chain.Validator, from uint64) *StoredHistory {
	f := &s.feeds[to]
	f.brief = f.brief || f.crowded || s.peers.Flow.PeerSheds(to) || s.replica.PaymentsBetween(from, s.locked()) >= s.briefFrom
	answer, size := s.next(from, f.window, f.brief), 0
	if f.next = 0; len(answer.Wholes) == 0 {
		return nil
	}
	for _, whole := range answer.Wholes {
		size += len(whole)
	}
	f.next = from + uint64(len(answer.Wholes))
	f.unheard = append(f.unheard, sentAnswer{f.next - 1, size, now})
	return answer
}
