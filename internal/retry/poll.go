package retry

import (
	"slices"
	"time"
)

// stalePatience is how long a stale node may stand still before it is taken to have nothing more. Until then it may be catching up.
const stalePatience = 10 * time.Second

// A Poll keeps what each node has last said to one question, so that the client settles for
// a poor answer only when no node has a better one. A count of failures cannot tell that.
type Poll struct {
	nodes int
	// words is nil until a node has answered.
	words []word
}

type word struct {
	kind  wordKind
	seq   uint64
	since time.Duration
}

type wordKind uint8

const (
	unasked wordKind = iota
	// failed is a node that gave no useful answer, and may yet.
	failed
	// unable is one that cannot help, and stale one that has got no further than the word's seq.
	unable
	stale
)

// NewPoll returns a poll of so many nodes.
func NewPoll(nodes int) Poll { return Poll{nodes: nodes} }

// Clear forgets all answers, because the question has changed or has been answered.
func (p *Poll) Clear() { p.words = nil }

// Failed notes that a node gave no useful answer.
func (p *Poll) Failed(node int) {
	if p.words != nil {
		p.words[node] = word{kind: failed}
	}
}

// Unable notes that a node cannot help, or only after the seq. It reports whether to settle for that: every node
// has itself said that it cannot help, and none leaves a smaller gap. A node that is out of reach has said nothing.
func (p *Poll) Unable(node int, seq uint64, now time.Duration) (settle bool) {
	if before := p.note(node, word{kind: unable, seq: seq}); before.kind == unable {
		// Histories shrink while the nodes are asked, so each could always seem shorter than the one before.
		seq = min(seq, before.seq)
		p.words[node].seq = seq
	}
	return !slices.ContainsFunc(p.words, func(w word) bool {
		return !(w.kind == unable && w.seq >= seq || w.kind == stale && now-w.since >= stalePatience)
	})
}

// Stale notes that a node is stale, and has got as far as the seq. It reports
// whether to settle for that: all others have been tried, and none has got further.
func (p *Poll) Stale(node int, seq uint64, now time.Duration) (settle bool) {
	if before := p.note(node, word{kind: stale, seq: seq, since: now}); before.kind == stale && before.seq == seq {
		p.words[node] = before
	}
	return p.AllTried() && !slices.ContainsFunc(p.words, func(w word) bool { return w.kind == stale && w.seq > seq })
}

// AllTried reports whether every node has answered, or has failed while the others were in reach.
func (p *Poll) AllTried() bool {
	return p.words != nil && !slices.ContainsFunc(p.words, func(w word) bool { return w.kind == unasked })
}

// note returns the node's previous word. If it had none, the client's own network may just have come back, so those that failed get another try.
func (p *Poll) note(node int, said word) (before word) {
	if p.words == nil {
		p.words = make([]word, p.nodes)
	}
	before, p.words[node] = p.words[node], said
	for other, w := range p.words {
		if w.kind == failed && before.kind <= failed {
			p.words[other] = word{}
		}
	}
	return before
}
