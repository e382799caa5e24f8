package catchup

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/state/replica"
)

const (
	// RaftReach is how many partial blocks a validator may be behind for Raft to bring them. Beyond that it is far behind.
	RaftReach = 2 * env.MaxUnlocked
	// AnswerTimeout is how long a request waits before another peer is asked. It grows to
	// longestTimeout while we stay behind, because the slow link may be our own.
	AnswerTimeout, longestTimeout = time.Second, 30 * time.Second
	// idleTimeout is how long it waits if nothing seems to be on its way from the source, however long we have been behind.
	idleTimeout = 3 * AnswerTimeout
	// retryInterval is the least time before a peer that has failed us is asked again.
	retryInterval = 100 * time.Millisecond
	// drySpell is how long we wait for a source that has no more than we have. It may be catching up itself.
	drySpell = 300 * time.Millisecond
	// From the second source in a row that has not answered, the next is asked only after a drySpell, which doubles so many times.
	mostDoublings = 3
	// leastPace is how many times faster than the chain a source must bring us on.
	leastPace = 2
	// leastRise is how much a slower source's mean pace must rise in each second for it to count as speeding up.
	leastRise = 0.1
	// maxUncertified bounds the partial blocks held while waiting for their certificate.
	maxUncertified = 2 * MaxRun
	// complaintInterval is the least time between two log lines about snapshots that we cannot load.
	complaintInterval = 10 * time.Second

	never = time.Duration(math.MaxInt64)
)

// A Chain is the validator's own chain, as a Fetcher sees it.
type Chain interface {
	// Locked and Head return the seqs of the last locked partial block, and of the last of all.
	Locked() uint64
	Head() uint64
	// Holds reports whether the partial block is the locked one, or in the tail after it.
	Holds(seq uint64, hash chain.Hash) bool
	// RaftTimeout returns how long Raft should be given to bring what a peer has locked, if that is within its reach.
	RaftTimeout() time.Duration
	// Apply checks a run of partial blocks that ends at the certificate, and makes it the locked chain.
	Apply(run []chainlog.Fetched, certificate *chain.Certificate) error
	// Download returns the snapshot that is on its way.
	Download() Download
	// Restore jumps to that snapshot once it is complete. Its errors are those of replica.Writer.Restore.
	Restore(proof *chain.Ancestor) error
}

// A Download is a replica.Download.
type Download interface {
	Resume() replica.SnapshotCursor
	Cursor() replica.SnapshotCursor
	Add(at replica.SnapshotCursor, data []byte) error
	Position() (at chain.Position, ok bool)
	Complete() bool
	Discard()
}

// A Fetcher fetches what is already locked. It trusts no peer: history counts
// only with a certificate, and a snapshot only with a certified state root
// and a proof that it descends from our own last lock.
type Fetcher struct {
	chain Chain
	peers *health.Monitor
	send  Send
	log   *slog.Logger
	// offers are the seqs that the peers have last said are locked.
	offers []uint64

	// goal is a seq that a peer had locked at goalAt.
	goal   uint64
	goalAt time.Duration
	// hurryUntil is a little after we were last far behind. Raft can take over only from
	// close behind the head, and waiting for it each time would keep us from getting there.
	hurryUntil time.Duration
	// levelAt is when we last locked by votes, or heard of nobody ahead.
	levelAt time.Duration

	// strandedAt is when history last brought us on, or else when we first needed it. It is 0 while we are level.
	strandedAt time.Duration

	// farBehind says that Raft cannot bring what we lack.
	farBehind bool

	asking bool
	attempt
	failedAt map[chain.Validator]time.Duration
	// unlinked says which peers have lost the connection that carries history. Their statuses may still come by datagram.
	unlinked [chain.MaxValidators]bool
	// overdue holds the attempts that we have given up on sources that seemed dead, since any source last answered.
	overdue map[chain.Validator]attempt
	// patience is how long a request waits even for a source that seems dead. It is 0 unless an overdue answer has come after all.
	patience time.Duration

	// unanswered counts the sources that we have asked since any last answered.
	unanswered int
	// cutOffAt is since when we have been in touch with no majority, or 0.
	cutOffAt time.Duration
	// idleSpells counts those that we have left for sending nothing, since we fell behind. They may only have been slow, so each doubles the idleTimeout.
	idleSpells int

	// answers wait their turn. A whole window in one step would keep us silent until our peers took us for dead.
	answers []*History
	// busyUntil is a little after we last took answers more slowly than they came.
	busyUntil time.Duration
	// early holds answers that have overtaken one before them. Their source may have filled its window, and would then not repeat them.
	early []*History
	// complainAt is when we may next log that we refused a snapshot.
	complainAt time.Duration
}

// An attempt is a fetch from one source, which we expect to send the partial blocks from next on.
type attempt struct {
	source  chain.Validator
	next    uint64
	askedAt time.Duration
	// part is the part of a snapshot that we last asked for.
	part replica.SnapshotCursor
	// rewound says that we have told the source to go back to next.
	rewound bool
	// We have had this source since a time at which we had locked the seq from.
	since time.Duration
	from  uint64
	// pace is how many times faster than the chain it had brought us on since then, as of pacedAt.
	pace    float64
	pacedAt time.Duration

	uncertified []chainlog.Fetched
	// loading says that the source has begun to send a snapshot.
	loading bool
}

// NewFetcher returns a fetcher that knows of nobody ahead yet.
func NewFetcher(own Chain, peers *health.Monitor, send Send, log *slog.Logger) *Fetcher {
	return &Fetcher{
		chain: own, peers: peers, send: send, log: log,
		offers: make([]uint64, len(peers.Peers)), failedAt: map[chain.Validator]time.Duration{},
		overdue: map[chain.Validator]attempt{},
	}
}

// HearStatus notes the seq that a peer has locked, and how much work it has waiting.
func (f *Fetcher) HearStatus(from chain.Validator, locked uint64) {
	f.offers[from] = locked
}

// LockedByVotes notes that the validator has locked a partial block without our help.
func (f *Fetcher) LockedByVotes(now time.Duration) {
	f.levelAt, f.strandedAt, f.patience, f.unanswered, f.idleSpells = now, 0, 0, 0, 0
	clear(f.overdue)
}

// Busy reports whether the validator is fetching history, or is so far behind that it will have to.
func (f *Fetcher) Busy() bool { return f.asking || f.farBehind }

// Furthest returns the highest seq that any live peer says that it has locked.
func (f *Fetcher) Furthest() (seq uint64) {
	for v := range f.peers.Living() {
		seq = max(seq, f.offers[v])
	}
	return seq
}

// Step asks a peer for history if we have been behind for too long.
func (f *Fetcher) Step(now time.Duration) {
	f.forgiveCut(now)
	furthest := f.Furthest()
	if furthest <= f.chain.Locked() || f.follows() && furthest <= f.chain.Locked()+env.MaxUnlocked {
		f.levelAt, f.strandedAt = now, 0
	}
	f.farBehind = furthest > f.chain.Head()+RaftReach
	if f.farBehind || !f.asking && (f.goal <= f.chain.Locked() || now-f.goalAt > AnswerTimeout) {
		f.goal, f.goalAt = furthest, now
	}
	if f.asking {
		f.watchSource(now)
		return
	}
	if f.peers.Flow.SparesLink() {
		f.strandedAt = 0 // so that neighbours wait for each other again afterwards
		return
	}
	raftMay := !f.farBehind && now >= f.hurryUntil
	// If the goal is several partial blocks beyond our head, then Raft has already had that long to bring the first of them.
	waited := now - f.goalAt + time.Duration(min(f.goal-min(f.goal, f.chain.Head()+1), RaftReach))*chain.PartialInterval
	if f.goal <= f.chain.Locked() || raftMay && waited < f.chain.RaftTimeout() {
		return
	}
	// Each source that we leave may have a large answer on its way. On a full link they all seem deaf or dead by turns, so we back off.
	if f.unanswered > 1 && now-f.askedAt < drySpell<<min(f.unanswered-2, mostDoublings) {
		return
	}
	if source, ok := f.chooseSource(now); ok {
		f.unanswered++
		f.source = source
		f.beginSpell(now)
		f.ask(now, Request{Seq: f.from + 1, Snapshot: f.chain.Download().Resume()})
	}
}

// follows reports whether history is how we keep up. Its feed then stays open, and brings no more than the chain's pace.
func (f *Fetcher) follows() bool { return f.peers.Flow.FollowsReceipts() }

// forgiveCut forgets the sources that failed us while we were cut off, once that is over. The majority may need us at once.
func (f *Fetcher) forgiveCut(now time.Duration) {
	if !f.peers.HasMajority() {
		f.cutOffAt = cmp.Or(f.cutOffAt, now)
		return
	}
	if f.cutOffAt != 0 && now-f.cutOffAt > drySpell && !f.peers.Queueing() {
		f.unanswered = min(f.unanswered, 1)
		clear(f.failedAt)
	}
	f.cutOffAt = 0
}

// watchSource stays with a source while it serves us well: each new one begins with a cold connection.
func (f *Fetcher) watchSource(now time.Duration) {
	if f.peers.Queueing() || now < f.busyUntil || f.follows() && now == f.levelAt { // Then a slow pace is not the source's fault. Another would use the same links, or wait for the same loop.
		f.beginSpell(now)
	}
	source, waited, spell := &f.peers.Peers[f.source], now-f.askedAt, now-f.since
	if f.follows() && f.excuses(waited) {
		return
	}
	gained := time.Duration(f.chain.Locked()-f.from) * chain.PartialInterval
	timeout := min(max(f.since-f.levelAt, AnswerTimeout, f.patience), longestTimeout)
	// One that has plenty to give is judged soon, between two answers, when leaving it throws nothing away.
	stuck := waited == 0 && len(f.uncertified) == 0 && f.offers[f.source] > f.chain.Locked()+RaftReach && f.staysSlow(now, gained)
	switch gone := f.peers.Gone(f.source, now); {
	// Its answers can fill our link so that its statuses are lost. Asking another would only fill it more.
	case waited > timeout || gone && waited >= f.patience && (now-source.HeardAt > health.EchoLimit || !f.peers.Queueing()):
		if gone {
			f.overdue[f.source] = f.attempt
		}
		f.turnToNeighbours(now)
	case waited > max(idleTimeout<<f.idleSpells, f.patience) && f.sendsNothing():
		f.overdue[f.source] = f.attempt
		f.idleSpells++
		f.turnToNeighbours(now)
	case (f.isUnfit(f.source) && len(f.answers) == 0 || source.Deaf && f.chain.Locked() == f.from) && f.hasHearingSource():
		f.giveUpSource(now)
	case !f.loading && (stuck || spell > 2*timeout) && gained < leastPace*spell:
		f.turnToNeighbours(now)
	case waited > drySpell && f.offers[f.source] <= f.chain.Locked(), !f.loading && len(f.answers) == 0 && f.overtaken(now):
		f.endRequest()
	// After a cut, a request or its answer may have been written to a connection that was then replaced.
	case f.unanswered > 0 && waited > drySpell+source.Distance() && f.peers.Responsive(f.source) && !f.peers.Queueing():
		f.askAgain(&Request{Seq: f.next, Locked: f.chain.Locked(), Snapshot: f.chain.Download().Resume()})
	}
}

// excuses reports whether our own slow host explains whatever seems wrong with the source. Its stalls make every peer seem
// dead, and hold up what has arrived. To leave would throw that away, and begin again on a cold connection.
func (f *Fetcher) excuses(waited time.Duration) bool {
	switch {
	case waited == 0 && len(f.answers) > 0:
		return true
	case waited > idleTimeout || !f.peers.Limps:
		return false
	}
	sound := f.peers.Responsive(f.source) && !f.isUnfit(f.source) && f.offers[f.source] > f.chain.Locked()
	return !f.peers.HasMajority() || sound && f.unanswered == 0 && waited > AnswerTimeout
}

// sendsNothing reports whether the way from our source is idle. An answer that was slow to pass it would hold up the source's statuses.
// A snapshot's source is not judged by that, because another might make us begin again.
func (f *Fetcher) sendsNothing() bool {
	return !f.loading && len(f.answers) == 0 && f.peers.Responsive(f.source) && !f.peers.QueueingFrom(f.source)
}

// askAgain repeats our latest request, but only once. This does not renew our timeout.
func (f *Fetcher) askAgain(want *Request) {
	if !f.rewound {
		f.rewound = true
		f.send(f.source, want)
	}
}

// beginSpell starts to measure the source's pace anew.
func (f *Fetcher) beginSpell(now time.Duration) {
	f.since, f.from, f.pace, f.pacedAt = now, f.chain.Locked(), 0, now
}

// staysSlow measures the source's pace once a second, and reports whether that has stopped rising.
//
// A TCP connection that has lost packets regains its speed over seconds, and only while it is used. After a thin spell
// the other sources' connections have lost packets too, so to leave one that is speeding up is to start again from the bottom.
func (f *Fetcher) staysSlow(now, gained time.Duration) bool {
	if now-f.pacedAt < AnswerTimeout {
		return false
	}
	before, spell := f.pace, now-f.since
	f.pace, f.pacedAt = gained.Seconds()/spell.Seconds(), now
	return spell >= 2*AnswerTimeout && f.pace < before+leastRise
}

func (f *Fetcher) ask(now time.Duration, want Request) {
	if f.peers.Flow.SparesLink() && len(f.uncertified) == 0 {
		f.endRequest()
		return
	}
	f.asking, f.next, f.part, f.askedAt = true, want.Seq, want.Snapshot, now
	f.rewound, want.Locked = false, f.chain.Locked()
	f.send(f.source, &want)
}

// Unlinked notes that history cannot come from a peer until it has a new bulk connection.
func (f *Fetcher) Unlinked(peer chain.Validator) { f.unlinked[peer] = true }

// Reconnected repeats the open request if a connection to its source has been replaced, since that may have held the
// request or its answer. The timeout is no cure for that: it has grown for as long as we have been behind.
func (f *Fetcher) Reconnected(peer chain.Validator, bulk bool) {
	if bulk {
		f.unlinked[peer] = false
	}
	if f.asking && peer == f.source {
		f.send(f.source, &Request{Seq: f.next, Locked: f.chain.Locked(), Snapshot: f.part})
	}
}

func (f *Fetcher) giveUpSource(now time.Duration) {
	f.failedAt[f.source] = now
	f.endRequest()
}

func (f *Fetcher) endRequest() {
	if f.asking {
		f.send(f.source, new(Request))
	}
	f.asking, f.answers, f.early, f.uncertified, f.loading = false, nil, nil, nil, false
}

// heeds notes an answer, and reports whether its sender is our source.
//
// On a thin link an answer holds up its sender's statuses, so that every source seems dead until just before its answer arrives.
// So if one that we gave up answers before any other has, we return to it, and from then on wait twice as long as it took.
// That is how TCP responds to a spurious timeout (RFC 4015). Quicker answers shorten the wait again.
func (f *Fetcher) heeds(now time.Duration, from chain.Validator) bool {
	late, overdue := f.overdue[from]
	switch {
	case f.asking && from == f.source:
		f.patience = min(f.patience, 2*(now-f.askedAt))
	case overdue && now-late.askedAt < longestTimeout:
		f.endRequest()
		f.asking, f.attempt, f.patience = true, late, 2*(now-late.askedAt)
		delete(f.failedAt, from)
	default:
		return false
	}
	clear(f.overdue)
	f.unanswered = 0
	return true
}

// HearHistory queues an answer for TakeAnswer. It must have passed History.Check and History.DecodeReceipts.
func (f *Fetcher) HearHistory(now time.Duration, from chain.Validator, h *History) {
	if f.heeds(now, from) && len(f.answers) <= WindowAnswers {
		if len(f.answers) > 0 || f.peers.Limps {
			f.busyUntil = now + AnswerTimeout
		}
		f.answers = append(f.answers, h)
	}
}

// TakeAnswer handles the oldest answer that waits, and returns when to call again.
func (f *Fetcher) TakeAnswer(now time.Duration) (wake time.Duration) {
	if len(f.answers) == 0 {
		return never
	}
	h := f.answers[0]
	f.answers = slices.Delete(f.answers, 0, 1)
	f.readAnswer(now, h)
	f.recallEarly()
	return now
}

func (f *Fetcher) readAnswer(now time.Duration, h *History) {
	// An answer may begin with what we have, if an earlier feed of the same source was still arriving when this one began.
	if n := len(h.Wholes); n > 0 && (h.Wholes[0].Seq > f.next || h.Wholes[n-1].Seq < f.next || f.loading) {
		if h.Wholes[0].Seq > f.next && !f.loading {
			f.awaitGap(h)
		}
		return // an answer to another question would let its sender stay our source for ever
	}
	for _, fetched := range h.fetched() {
		if fetched.Seq >= f.next {
			f.uncertified = append(f.uncertified, fetched)
		}
	}
	switch {
	case len(h.Wholes) == 0 || len(f.uncertified) > maxUncertified:
		f.giveUpSource(now)
	case h.Certificate == nil:
		f.ask(now, Request{Seq: h.Wholes[len(h.Wholes)-1].Seq + 1, Onward: true})
	default:
		f.takeHistory(now, h.Certificate)
	}
}

// awaitGap keeps an answer that has come before its turn, and asks once for the one that was lost or overtaken.
func (f *Fetcher) awaitGap(early *History) {
	if len(f.early) < WindowAnswers {
		f.early = append(f.early, early)
	}
	f.askAgain(&Request{Seq: f.next, Locked: f.chain.Locked()})
}

// recallEarly puts an early answer first in the queue once its turn has come, and forgets those that bring nothing new.
func (f *Fetcher) recallEarly() {
	f.early = slices.DeleteFunc(f.early, func(h *History) bool { return h.Wholes[len(h.Wholes)-1].Seq < f.next })
	if i := slices.IndexFunc(f.early, func(h *History) bool { return h.Wholes[0].Seq <= f.next }); i >= 0 {
		f.answers = slices.Insert(f.answers, 0, f.early[i])
		f.early = slices.Delete(f.early, i, i+1)
	}
}

// takeHistory applies the run that a certificate has completed. If there is more, it keeps the feed going.
func (f *Fetcher) takeHistory(now time.Duration, certificate *chain.Certificate) {
	run, head := f.uncertified, f.chain.Head()
	f.strandedAt = now
	more := (certificate.Seq > head || f.farBehind) && max(f.offers[f.source], f.goal) > certificate.Seq
	if f.uncertified = nil; more || f.follows() {
		f.ask(now, Request{Seq: certificate.Seq + 1, Onward: true})
	} else {
		f.endRequest()
	}
	if f.chain.Apply(run, certificate) != nil {
		f.giveUpSource(now)
	} else if more || certificate.Seq > head+RaftReach/4 {
		f.hurryUntil = now + AnswerTimeout
	}
}
