package catchup

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/state/replica"
)

const (
	// RaftReach is how many partial blocks a validator may be behind for Raft to bring them. Beyond that it is far behind.
	RaftReach = 16
	// AnswerTimeout is how long a request waits before another peer is asked. It grows to
	// longestTimeout while we stay behind, because the slow link may be our own.
	AnswerTimeout, longestTimeout = time.Second, 30 * time.Second
	// retryInterval is the least time before a peer that has failed us is asked again.
	retryInterval = 100 * time.Millisecond
	// drySpell is how long we wait for a source that has no more than we have. It may be catching up itself.
	drySpell = 300 * time.Millisecond
	// leastPace is how many times faster than the chain a source must bring us on.
	leastPace = 2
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
	Apply(run []Fetched, certificate *chain.Certificate) error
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

// A Fetched partial block comes either with its sub-blocks, or in brief with its Frame.
type Fetched struct {
	*chain.Whole
	Frame replica.Decoded
}

// A Fetcher fetches what is already locked. It trusts no peer: history counts
// only with a certificate, and a snapshot only with a certified state root
// and a proof that it descends from our own last lock.
type Fetcher struct {
	chain  Chain
	roster *membership.Roster
	send   Send
	log    *slog.Logger
	// offers are what each peer has last said that it could give.
	offers []offer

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
	// overdue holds the attempts that we have given up on sources that seemed dead, since any source last answered.
	overdue map[chain.Validator]attempt
	// patience is how long a request waits even for a source that seems dead. It is 0 unless an overdue answer has come after all.
	patience time.Duration

	// answers wait their turn. A whole window in one step would keep us silent until our peers took us for dead.
	answers []*History
	// complainAt is when we may next log that we refused a snapshot.
	complainAt time.Duration
}

// An attempt is a fetch from one source, which we expect to send the partial blocks from next on.
type attempt struct {
	source  chain.Validator
	next    uint64
	askedAt time.Duration
	// rewound says that we have told the source to go back to next.
	rewound bool
	// We have had this source since a time at which we had locked the seq from.
	since time.Duration
	from  uint64

	uncertified []Fetched
	// loading says that the source has begun to send a snapshot.
	loading bool
}

type offer struct {
	locked  uint64
	backlog time.Duration
}

// NewFetcher returns a fetcher that knows of nobody ahead yet.
func NewFetcher(own Chain, roster *membership.Roster, send Send, log *slog.Logger) *Fetcher {
	return &Fetcher{
		chain: own, roster: roster, send: send, log: log,
		offers: make([]offer, len(roster.Peers)), failedAt: map[chain.Validator]time.Duration{},
		overdue: map[chain.Validator]attempt{},
	}
}

// HearStatus notes the seq that a peer has locked, and how much work it has waiting.
func (f *Fetcher) HearStatus(from chain.Validator, locked uint64, backlog time.Duration) {
	f.offers[from] = offer{locked, backlog}
}

// LockedByVotes notes that the validator has locked a partial block without our help.
func (f *Fetcher) LockedByVotes(now time.Duration) {
	f.levelAt, f.strandedAt, f.patience = now, 0, 0
	clear(f.overdue)
}

// Busy reports whether the validator is fetching history, or is so far behind that it will have to.
func (f *Fetcher) Busy() bool { return f.asking || f.farBehind }

// Furthest returns the highest seq that any live peer says that it has locked.
func (f *Fetcher) Furthest() (seq uint64) {
	for v := range f.roster.Living() {
		seq = max(seq, f.offers[v].locked)
	}
	return seq
}

// Step asks a peer for history if we have been behind for too long.
func (f *Fetcher) Step(now time.Duration) {
	furthest := f.Furthest()
	if furthest <= f.chain.Locked() {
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
	raftMay := !f.farBehind && now >= f.hurryUntil
	// If the goal is several partial blocks beyond our head, then Raft has already had that long to bring the first of them.
	waited := now - f.goalAt + time.Duration(min(f.goal-min(f.goal, f.chain.Head()+1), RaftReach))*chain.PartialInterval
	if f.goal <= f.chain.Locked() || raftMay && waited < f.chain.RaftTimeout() {
		return
	}
	if source, ok := f.chooseSource(now); ok {
		f.source, f.since, f.from = source, now, f.chain.Locked()
		f.ask(now, Request{Seq: f.from + 1, Snapshot: f.chain.Download().Resume()})
	}
}

// watchSource stays with a source while it serves us well: each new one begins with a cold connection.
func (f *Fetcher) watchSource(now time.Duration) {
	if f.roster.Congested() { // Then a slow pace is not the source's fault, and another would use the same links.
		f.since, f.from = now, f.chain.Locked()
	}
	source, waited, spell := &f.roster.Peers[f.source], now-f.askedAt, now-f.since
	gained := time.Duration(f.chain.Locked()-f.from) * chain.PartialInterval
	timeout := min(max(f.since-f.levelAt, AnswerTimeout, f.patience), longestTimeout)
	switch gone := f.roster.Gone(f.source, now); {
	// Its answers can fill our link so that its statuses are lost. Asking another would only fill it more.
	case waited > timeout || gone && waited >= f.patience && (now-source.HeardAt > membership.EchoLimit || !f.roster.Congested()):
		if gone {
			f.overdue[f.source] = f.attempt
		}
		f.turnToNeighbours(now)
	case source.Deaf && f.chain.Locked() == f.from && f.hasHearingSource():
		f.giveUpSource(now)
	case !f.loading && spell > 2*timeout && gained < leastPace*spell:
		f.turnToNeighbours(now)
	case waited > drySpell && f.offers[f.source].locked <= f.chain.Locked():
		f.endRequest()
	}
}

func (f *Fetcher) ask(now time.Duration, want Request) {
	f.asking, f.next, f.askedAt = true, want.Seq, now
	f.rewound, want.Locked = false, f.chain.Locked()
	f.send(f.source, &want)
}

func (f *Fetcher) giveUpSource(now time.Duration) {
	f.failedAt[f.source] = now
	f.endRequest()
}

func (f *Fetcher) endRequest() {
	if f.asking {
		f.send(f.source, new(Request))
	}
	f.asking, f.answers, f.uncertified, f.loading = false, nil, nil, false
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
	default:
		return false
	}
	clear(f.overdue)
	return true
}

// HearHistory queues an answer for TakeAnswer. It must have passed History.Check and History.DecodeReceipts.
func (f *Fetcher) HearHistory(now time.Duration, from chain.Validator, h *History) {
	if f.heeds(now, from) && len(f.answers) <= WindowAnswers {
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
	return now
}

func (f *Fetcher) readAnswer(now time.Duration, h *History) {
	// An answer may begin with what we have, if an earlier feed of the same source was still arriving when this one began.
	if n := len(h.Wholes); n > 0 && (h.Wholes[0].Seq > f.next || h.Wholes[n-1].Seq < f.next || f.loading) {
		if h.Wholes[0].Seq > f.next && !f.loading && !f.rewound {
			// An answer was lost or overtaken, and the feed runs on without it. This does not renew our timeout.
			f.rewound = true
			f.send(f.source, &Request{Seq: f.next, Locked: f.chain.Locked()})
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

// takeHistory applies the run that a certificate has completed. If there is more, it keeps the feed going.
func (f *Fetcher) takeHistory(now time.Duration, certificate *chain.Certificate) {
	run, head := f.uncertified, f.chain.Head()
	f.strandedAt = now
	more := (certificate.Seq > head || f.farBehind) && max(f.offers[f.source].locked, f.goal) > certificate.Seq
	if f.uncertified = nil; more {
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
