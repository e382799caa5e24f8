package tree

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// After a gap this long between steps it is we who were away, and the
	// neighbours get wakingGrace to be heard before any is blamed.
	pausedAfter = 250 * time.Millisecond
	wakingGrace = 100 * time.Millisecond

	calmStep  = 100 * time.Millisecond
	alertStep = 10 * time.Millisecond

	liarRest = time.Minute
	hearsay  = 4
)

// A Verb is something that the driver must do to a link.
type Verb uint8

// The verbs.
const (
	// Dial connects to Action.URL. The driver reports Connected or Closed.
	Dial Verb = iota + 1
	// Ping sends our clock, which the neighbour echoes in a Status.
	Ping
	// Follow asks for the stream from our head on. The driver reports Answered.
	Follow
	// Unfollow ends the stream, and keeps the link for its Status.
	Unfollow
	// Close ends the link or the dial. Later reports about it are ignored.
	Close
)

// An Action is one order to the driver.
type Action struct {
	Verb   Verb
	Link   Link
	URL    string
	Need   Need   // of Follow
	Reason string // of Follow and Close, for the log
}

// A Node is one read node's part in the tree. After any report, call Step.
//
// It follows two parents, the upstream and a second, and listens to the Status of a few more, its standbys.
// It leaves an upstream that is still connected only for one that has proved
// to be ahead, nearer, or current while the upstream is not, so while the whole chain stalls nobody moves.
type Node struct {
	id       ID
	random   *rand.Rand
	book     book
	progress Progress

	neighbours []*neighbour
	lastLink   Link
	// upstream streams to us, and so does second, if there are two. While a Follow is unanswered, asked is who will replace one of them.
	upstream, second, asked *neighbour
	// fitAt is when the second was last worth having. Until seatUntil it is kept though it is crowded. Before secondAt, none is taken unforced.
	fitAt, seatUntil, secondAt time.Duration
	thin                       thinLink
	slow                       slowSigns
	path                       []ID
	// formerLane is that of the last upstream. Between two upstreams it is still the best that we know.
	formerLane chain.Validator

	vouched   time.Duration // when a current validator last had nothing that we lack
	probation time.Duration // until when that word is too unsteady to count
	advanced  time.Duration // when our head last moved
	due       time.Duration // when it should have
	locked    time.Duration // until when our lock was recent
	pace      pace
	sightings sightings
	own       ownDelay
	watch     watch
	search    search
	turns     turns
	dials     debt

	stepped, calmUntil time.Duration
	actions            []Action
}

// NewNode returns a node that knows only its seeds. Equal ids give equal decisions.
func NewNode(id ID, seeds []string, progress Progress) *Node {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	n := &Node{
		id: id, random: random, book: book{random: random}, progress: progress,
		path: []ID{id}, vouched: never, advanced: never, due: never, stepped: never,
		turns: turns{spent: map[string]time.Duration{}, slow: map[string]bool{}},
	}
	for _, url := range slices.Compact(slices.Sorted(slices.Values(seeds))) {
		n.book.candidates = append(n.book.candidates, newCandidate(url, true))
	}
	return n
}

// Referred reports the addresses of other nodes.
func (n *Node) Referred(now time.Duration, urls []string) {
	for _, url := range urls {
		n.book.learn(now, url)
	}
}

// Connected reports that a Dial succeeded.
func (n *Node) Connected(link Link) {
	if from := n.neighbour(link); from != nil {
		from.connected = true
	}
}

// Heard reports a Status, with the time at which it came, which may be a while ago. If our chain lacks its Head, the driver has checked the signature.
func (n *Node) Heard(now time.Duration, link Link, status Status) {
	from := n.neighbour(link)
	if from == nil {
		return
	}
	last := from.status.Head
	if from.work = n.own.work; !from.hear(now, status) {
		return
	}
	from.candidate.failures = 0
	if from.toll() > 0 && from.queued > 2*lateNoise && from.queued < maxRoundTrip && !n.own.stalling {
		n.slow.note(now, link)
	}
	if from != n.upstream && last != (Tip{}) && status.Head.Seq > last.Seq {
		n.sightings.record(now, from, status.Head.Seq)
	}
	from.remember(claim{tip: status.Head, heard: now, vouched: from.vouched})
	n.settle(now, from)
	switch {
	case len(status.Path) > 0 && status.Path[len(status.Path)-1] == n.id:
		n.drop(now, from, longestRest, "it is this node")
		from.candidate.shunned = now + MaxAge
	case from != n.upstream:
	case from.leadsThrough(n.id):
		n.drop(now, from, faultRest, "a loop")
	default:
		n.takePath()
	}
	if vacancy := status.Vacancy; vacancy.URL != "" {
		n.tryVacancy(now, from, vacancy)
	}
}

// Answered reports whether a Follow was granted.
func (n *Node) Answered(now time.Duration, link Link, granted bool) {
	from := n.neighbour(link)
	if from == nil || from != n.asked {
		return
	}
	n.asked = nil
	if !granted {
		from.refused = now
		return
	}
	from.delivered = n.progress.Head
	if n.watch.beside && n.upstream != nil {
		n.releaseSecond(now)
		if n.second, n.fitAt, n.seatUntil = from, now, 0; from.status.Room == Filled && n.watch.need == Urgent {
			from.status.Room = Crowded // as its next status will say
		}
	} else {
		n.replaceUpstream(now, from)
		n.search.renew(now)
	}
	if !from.ahead() {
		n.vouch(now, from.vouched)
	}
	n.secondAt = max(n.secondAt, now+secondWait)
	// The first partial block takes a few round trips, while TCP's window grows.
	n.watch = watch{since: now + 2*n.watch.roundTrip, level: now, served: now}
}

// unfollow does nothing with nil.
func (n *Node) unfollow(now time.Duration, other *neighbour) {
	switch {
	case other == nil:
	case n.thin.holds(now) && other.toll() > 0:
		n.drop(now, other, 0, "") // or all that it has written would still cross the link
	default:
		other.dialled = now // a new trial keeps the link for the answers that it still owes
		n.actions = append(n.actions, Action{Verb: Unfollow, Link: other.link})
	}
}

// Advanced reports that our own chain has changed.
func (n *Node) Advanced(now time.Duration, progress Progress) {
	moved := progress.Head != n.progress.Head
	if progress.Unlocked <= staleUnlocked || n.progress.Unlocked <= staleUnlocked {
		n.locked = now
	}
	n.progress = progress
	for _, neighbour := range n.neighbours {
		n.settle(now, neighbour)
	}
	if moved {
		n.advanced, n.due = now, n.pace.date(now, progress.Made)
		n.own.finish(now, progress.Head.Seq)
	}
}

// Loading reports that a snapshot is arriving at a fair rate. That excuses a head
// that stands still, if the node is so far behind that a snapshot is worth having, or no neighbour has anything else to give.
func (n *Node) Loading(now time.Duration) {
	hasHistory := func(other *neighbour) bool {
		return other.status.Oldest <= n.progress.Head.Seq+1 && (other.ahead() || other.sound(now))
	}
	if n.deficit() > SnapshotGain || !slices.ContainsFunc(n.neighbours, hasHistory) {
		n.watch.since = now + loadingGrace
	}
}

// Closed reports that a link or a dial has ended.
func (n *Node) Closed(now time.Duration, link Link) {
	if from := n.neighbour(link); from != nil {
		from.candidate.fail(now)
		n.forget(from)
	}
}

// Lied reports that a neighbour sent what no honest node would.
func (n *Node) Lied(now time.Duration, link Link) {
	if from := n.neighbour(link); from != nil {
		n.drop(now, from, liarRest, "it lied")
	}
}

// Step decides. It returns actions that are valid until the next call of any method, and how soon to call it again.
func (n *Node) Step(now time.Duration) (actions []Action, again time.Duration) {
	if n.stepped != never && now-n.stepped > pausedAfter {
		n.calmUntil = now + wakingGrace
	}
	n.chargeTurns(now)
	n.stepped = now
	n.book.needy = n.upstream == nil || n.turns.overdue(now)
	if now >= n.calmUntil {
		n.rankParents(now)
		n.chooseUpstream(now)
		n.prune(now)
		n.explore(now)
	}
	again = calmStep
	for _, neighbour := range n.neighbours {
		if neighbour.connected && now-neighbour.pinged >= pingInterval {
			neighbour.pinged = now
			n.actions = append(n.actions, Action{Verb: Ping, Link: neighbour.link})
		}
		if neighbour.ahead() {
			again = alertStep
		}
	}
	if now < n.calmUntil || n.upstream == nil || now-n.upstream.heard > Heartbeat-calmStep/2 {
		again = min(again, calmStep/2)
	}
	actions, n.actions = n.actions, n.actions[:0]
	return actions, again
}

// View returns the node's place in the tree.
func (n *Node) View() View {
	view := View{
		Path: n.path, Lane: n.formerLane, vouched: n.vouched, probation: n.probation, behind: never,
		due: n.due, unlocked: n.progress.Unlocked, unfinal: n.progress.Unfinal, Slow: n.own.slow(), Work: n.own.work,
	}
	if n.second != nil {
		view.Second = n.second.candidate.url
	}
	if up := n.upstream; up != nil {
		view.Upstream, view.Lane, view.Cost = up.candidate.url, up.status.Lane, up.delay()
		view.distance = up.distance()
	}
	for _, neighbour := range n.neighbours {
		cost := neighbour.delay() + neighbour.toll()
		if neighbour.status.Room == Open && !neighbour.status.Slow && neighbour.sound(n.stepped) && (view.Vacancy.URL == "" || cost < view.Vacancy.Cost) {
			view.Vacancy = Vacancy{URL: neighbour.candidate.url, Cost: cost}
		}
		if neighbour.ahead() && (view.behind == never || neighbour.claims[0].heard < view.behind) {
			view.behind = neighbour.claims[0].heard
		}
	}
	return view
}

// Upstream returns the link that is followed, or zero.
func (n *Node) Upstream() Link {
	if n.upstream == nil {
		return 0
	}
	return n.upstream.link
}

// Follows reports whether the link's stream is wanted: it is the upstream's, or the second parent's.
func (n *Node) Follows(link Link) bool {
	return link == n.Upstream() || n.second != nil && link == n.second.link
}

// Referrals returns the sound neighbours' addresses, and a few others from the book. Without
// those, nodes near the top would know only each other, and could all fail together.
func (n *Node) Referrals(now time.Duration) []string {
	urls := n.book.sample(hearsay)
	for _, neighbour := range n.neighbours {
		if neighbour.sound(now) {
			urls = append(urls, neighbour.candidate.url)
		}
	}
	return urls[max(len(urls)-2*hearsay, 0):]
}

// settle counts a parent's word only for heads that we hold.
func (n *Node) settle(now time.Duration, from *neighbour) {
	if met, ok := from.settle(n.progress); ok && n.Follows(from.link) {
		n.vouch(now, met.vouched)
	}
}

// vouch takes the word that a current validator had nothing beyond our head at a time.
//
// Once the word has run out, it counts again when it is clearly in time, or has been unbroken for a while. Otherwise a node
// whose path is just too slow would be current for an instant after each partial block, and keep drawing its shops back.
func (n *Node) vouch(now, at time.Duration) {
	if at < n.vouched {
		return
	}
	if now-at <= unsoundAfter {
		n.probation = 0
	} else if now-n.vouched > staleUnvouched {
		n.probation = now + steadyAfter
	}
	n.vouched = at
}

// takePath replaces the path and never edits it, because views share it.
func (n *Node) takePath() {
	var above []ID
	if n.upstream != nil && !n.upstream.leadsThrough(n.id) {
		above = n.upstream.status.Path
	}
	if !slices.Equal(above, n.path[:len(n.path)-1]) {
		n.path = append(slices.Clone(above), n.id)
	}
}

func (n *Node) neighbour(link Link) *neighbour {
	for _, neighbour := range n.neighbours {
		if neighbour.link == link {
			return neighbour
		}
	}
	return nil
}

// drop closes a link, and does not dial it again for a while.
func (n *Node) drop(now time.Duration, gone *neighbour, rest time.Duration, reason string) {
	gone.candidate.resting = max(gone.candidate.resting, now+rest)
	n.actions = append(n.actions, Action{Verb: Close, Link: gone.link, URL: gone.candidate.url, Reason: reason})
	n.forget(gone)
}

func (n *Node) forget(gone *neighbour) {
	gone.candidate.linked = false
	if gone.measured() {
		gone.candidate.cost = gone.delay() + gone.status.Room.penalty()
	}
	n.neighbours = slices.DeleteFunc(n.neighbours, func(other *neighbour) bool { return other == gone })
	if gone == n.asked {
		n.asked = nil
	}
	switch gone {
	case n.second:
		n.second = nil
	case n.upstream:
		n.upstream, n.second, n.formerLane = n.second, nil, gone.status.Lane
		n.takePath()
	}
}
