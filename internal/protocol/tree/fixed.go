package tree

import (
	"slices"
	"time"

	"kestrel/chain"
)

// Fixed judges whether a node is current that takes the streams of all its parents at once, and so has no place to choose.
// The rules are those of a [Node]. Any parent's word counts, once the node holds the head that it is about.
type Fixed struct {
	node Node
	// witness is the parent whose word is the latest.
	witness *neighbour
}

// ProgressOf returns that of a chain with these ends.
func ProgressOf(head, locked, final *chain.Header) Progress {
	made := head.Due()
	return Progress{
		Head: Tip{Term: head.Term, Seq: head.Seq}, Locked: locked.Seq, Made: time.Duration(made.UnixNano()),
		Unlocked: made.Sub(locked.Due()), Unfinal: made.Sub((final.Slot + 1).Start()),
	}
}

// NewFixed returns the judge of a node that has heard from nobody.
func NewFixed(progress Progress) *Fixed {
	return &Fixed{node: Node{progress: progress, vouched: never, due: never}}
}

// Connected reports a new link to a parent.
func (f *Fixed) Connected(link Link, url string) {
	f.node.neighbours = append(f.node.neighbours, &neighbour{link: link, candidate: newCandidate(url, true)})
}

// Closed reports that a link has ended.
func (f *Fixed) Closed(link Link) {
	f.node.neighbours = slices.DeleteFunc(f.node.neighbours, func(n *neighbour) bool { return n.link == link })
	if f.witness != nil && f.witness.link == link {
		f.witness = nil
	}
}

// Heard is as in Node.
func (f *Fixed) Heard(now time.Duration, link Link, status Status) {
	if from := f.node.neighbour(link); from != nil && from.hear(now, status) {
		from.remember(claim{tip: status.Head, heard: now, vouched: from.vouched})
		f.settle(now, from)
	}
}

// Advanced reports that the node's own chain has changed.
func (f *Fixed) Advanced(now time.Duration, progress Progress) {
	n := &f.node
	if progress.Head != n.progress.Head {
		n.due = n.pace.date(now, progress.Made)
	}
	n.progress = progress
	for _, parent := range n.neighbours {
		f.settle(now, parent)
	}
}

func (f *Fixed) settle(now time.Duration, from *neighbour) {
	if met, ok := from.settle(f.node.progress); ok && met.vouched > f.node.vouched {
		f.node.vouch(now, met.vouched)
		// The lane should not flicker between two parents that both keep up.
		if f.witness == nil || !f.witness.sound(now) {
			f.witness = from
		}
	}
}

// View is as in Node. Its Upstream is a parent that has lately vouched for the head.
func (f *Fixed) View() View {
	view := f.node.View()
	if up := f.witness; up != nil {
		view.Upstream, view.Lane, view.distance = up.candidate.url, up.status.Lane, up.remoteness
		f.node.formerLane = view.Lane
	}
	return view
}
