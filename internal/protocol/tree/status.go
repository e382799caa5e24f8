package tree

import (
	"time"

	"kestrel/chain"
)

const (
	// MaxDepth is the most nodes on a path, the validator included.
	MaxDepth = 24
	// MaxAge is the age of a node that vouches for nothing.
	MaxAge = time.Hour
	// Heartbeat is the longest that a node goes without sending its Status. It is a little
	// over the chain's rhythm, so that normally each one rides with a partial block.
	Heartbeat = 130 * time.Millisecond
	// A partial block that is more than PromptWindow behind the sender's head gives way to the link's other traffic.
	// One still goes out every SlowestPace. The link may be full of the follower's own shops, who are served from afar
	// until it is current again. Five times the chain's pace is still fewer bytes than the live sub-blocks.
	PromptWindow, SlowestPace = 3, chain.PartialInterval / 5

	never = -2 * MaxAge
)

// A read node is stale as soon as one of these has passed. Each leaves time to
// tell clients within 500 ms of losing the upstream or missing a partial block.
const (
	staleUnvouched = 420 * time.Millisecond // since a current validator last had no more than we have
	staleBehind    = 350 * time.Millisecond // since we heard of a partial block that we still lack
	staleIdle      = 500 * time.Millisecond // since the last partial block was due
)

// farthest is the longest round trip over which a heartbeat comes before the last one's word has run out.
const farthest = staleUnvouched - Heartbeat

// steadyAfter is how long word that is only just in time must keep coming, before it makes a stale node current.
const steadyAfter = time.Second

// It is also stale from staleUnlocked after its locked partial block was due. After an outage new
// partial blocks come before any lock, and it may have missed the last one before the outage.
const staleUnlocked = 800 * time.Millisecond

// And from staleUnfinal after the slot of its final block, when a verdict is about to be overdue.
const staleUnfinal = 850 * time.Millisecond

// farBehindAfter is all the time that a verdict has to spare, if its payment gets into the very next partial block and that closes its block.
const farBehindAfter = time.Second

// An ID names a running node. It is drawn at random at each start.
type ID uint64

// A Tip is the head of a branch.
type Tip struct {
	Term chain.Term
	Seq  uint64
}

// beyond reports whether the tip is of a later term than the other, or further on in the same one.
func (t Tip) beyond(other Tip) bool {
	return t.Term > other.Term || t.Term == other.Term && t.Seq > other.Seq
}

// Progress is how far a node's own chain goes.
type Progress struct {
	Head   Tip
	Locked uint64
	// Made is the head's place in the chain's own time: its slot, and its part of that.
	Made time.Duration
	// Unlocked is how long before that the locked partial block was made, and Unfinal the final block's slot ended.
	Unlocked, Unfinal time.Duration
}

// Lacks reports whether the tip would extend or supersede the chain.
func (p Progress) Lacks(tip Tip) bool {
	return tip.Seq > p.Locked && tip.beyond(p.Head)
}

// A Status is what a node tells everyone who is linked to it. Only Head can be verified.
type Status struct {
	// Clock is the sender's when it sent this. Echo is the receiver's, from the ping that this answers, or zero.
	Clock, Echo time.Duration
	// Age says that so long before Clock, a current validator had nothing beyond Head.
	Age  time.Duration
	Head Tip
	// Oldest is the first seq that the sender can serve.
	Oldest uint64
	// Path leads from the root, which has the Lane, to the sender. Cost is the delay along it.
	Path []ID
	Lane chain.Validator
	Cost time.Duration
	Room Room
	// Spare says that the sender would take a follower that has another parent.
	Spare bool
	// Slow says that the sender's own host or backlog delays what it passes on.
	Slow bool
	// Vacancy comes only with an Echo, and may be empty.
	Vacancy Vacancy
}

// A Vacancy is a node with room that the sender is linked to, and the delay through it. Nodes
// pass on the best that they know, so places near the top of the tree are found quickly.
type Vacancy struct {
	URL  string
	Cost time.Duration
}

// A View is a read node's place in the tree at one moment. It never changes, and judges
// staleness by the time of asking, so it is right even after the node was paused.
type View struct {
	// Upstream is the URL followed, if any, and Second that of the other parent.
	Upstream, Second string
	Path             []ID
	Lane             chain.Validator
	Cost             time.Duration
	Vacancy          Vacancy
	// Slow is as in Status. Work is how long a partial block usually waits for the node, from its arrival until it is shown.
	Slow bool
	Work time.Duration

	vouched, probation, behind, due, unlocked, unfinal time.Duration
	// distance is the round trip to the validator at the root.
	distance time.Duration
}

// Stale says why the node cannot be taken for current, or nothing if it can.
func (v *View) Stale(now time.Duration) (reason string) {
	unvouched := now-v.vouched > staleUnvouched || now < v.probation
	switch {
	case unvouched && v.Upstream == "":
		return "no upstream"
	case v.behind != never && now-v.behind > staleBehind:
		return "behind the chain"
	case unvouched && v.distance > farthest:
		return "too far from the validators to know that it is current"
	case unvouched:
		return "no recent word from a current validator"
	case now-v.due > staleIdle:
		return "no new partial block"
	case now-v.due+v.unlocked > staleUnlocked:
		return "no recent lock"
	case now-v.due+v.unfinal > staleUnfinal:
		return "no recent final block"
	}
	return ""
}

// FarBehind reports whether the node has long lacked a partial block that it knows of. The verdict on a payment that it passed on would then be late.
// A node that merely hears of no progress is not far behind: the chain may stand still, and the lanes know whether that will last.
func (v *View) FarBehind(now time.Duration) bool {
	return v.behind != never && now-max(v.behind, v.vouched) > farBehindAfter
}

// KeepsUp reports whether the node is current, or would be but for its distance. Word from afar
// must be taken to be a whole round trip old, so such a node may never be able to know.
func (v *View) KeepsUp(now time.Duration) bool {
	near := *v
	if v.distance > farthest {
		near.vouched, near.probation = v.vouched+min(v.distance, maxRoundTrip), 0
	}
	return near.Stale(now) == ""
}

// CurrentFor returns how long it is until the node is stale, if it hears nothing more.
func (v *View) CurrentFor(now time.Duration) time.Duration {
	if now < v.probation {
		return 0
	}
	until := min(v.vouched+staleUnvouched, v.due+staleIdle, v.due-v.unlocked+staleUnlocked, v.due-v.unfinal+staleUnfinal)
	if v.behind != never {
		until = min(until, v.behind+staleBehind)
	}
	return max(until-now, 0)
}

// Age returns the Status.Age that the node may pass on.
func (v *View) Age(now time.Duration) time.Duration { return min(now-v.vouched, MaxAge) }

// Fresher reports whether followers would gain by hearing of this view after the last.
func (v *View) Fresher(last *View) bool { return v.vouched != last.vouched }
