package client

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// longestStay is how long a node may answer about an executed purchase without proving a higher level.
const longestStay = 3 * time.Second

var errNoHigherLevel = errors.New("the node proves no higher level")

// A stay bounds how long one node can keep a pursuit from the others with a receipt that is true, but old.
type stay struct {
	// best is the highest level proven so far, even if that was taken back.
	best chain.Level
	// until is the uptime at which the present node has had its turn, or zero before its first answer.
	until time.Duration
	// revoked says that the present node has taken a receipt back.
	revoked bool
}

// isOver notes the level that an answer proves, if any.
func (s *stay) isOver(level chain.Level, now time.Duration) bool {
	if level > s.best || s.until == 0 {
		s.best, s.until = max(s.best, level), now+longestStay
	}
	return s.best != 0 && now > s.until
}

func (s *stay) moved() { *s = stay{best: s.best} }

// noteRevocation leaves a node at its second, since it can show and take back one receipt without end.
func (p *pursuit) noteRevocation() {
	if !p.stay.revoked {
		p.stay.revoked = true
		return
	}
	p.nodes.advisor.Suspect(p.Node, uptime())
	p.Node = (p.Node + 1) % len(p.nodes.links)
	p.stay.moved()
}

// A secondOpinion keeps a node that says "pending" from holding a wait, which has no send to hedge. It asks the others in turn, beside the wait.
type secondOpinion struct {
	// due is the uptime for the next question, and asked how many there have been.
	due   time.Duration
	asked int
	// settledAt gets a node that says more.
	settledAt chan int
}

// movesFromPending turns to another node once that has claimed a receipt.
func (p *pursuit) movesFromPending() bool {
	s, nodes := &p.second, p.nodes
	select {
	case p.Node = <-s.settledAt:
		return true
	default:
	}
	if s.settledAt == nil {
		s.settledAt, s.due = make(chan int, 1), uptime()+longestStay
	}
	if uptime() < s.due || len(nodes.links) == 1 {
		return false
	}
	other, question := (p.Node+1+s.asked%(len(nodes.links)-1))%len(nodes.links), api.PaymentParams{ID: p.id}
	s.due, s.asked = uptime()+longestStay, s.asked+1
	go func(ctx context.Context, settledAt chan<- int) {
		var answer api.Payment
		if l, err := nodes.link(ctx, other); err == nil && nodes.call(ctx, l, 0, api.MethodPayment, question, &answer) == nil && answer.Receipt != nil {
			select {
			case settledAt <- other:
			default:
			}
		}
	}(asSpare(nodes.open, true), s.settledAt)
	return false
}
