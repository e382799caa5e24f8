package retrytest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrel/api"
)

// early is how much sooner than recorded a send may come. The recorded waits are rounded, and messages take a moment.
const early = 2 * time.Millisecond

// A Reply answers a send. Nil accepts it.
type Reply func(refusal *api.Error)

// A Wallet is one copy of the rules, and the virtual clock that it runs on.
type Wallet struct {
	// Name is the copy's, as in cases.txt.
	Name string
	// Late is how much later than recorded a send may come, for a copy that looks at its purchases only now and then.
	Late time.Duration
	// Hear makes an event happen.
	Hear  func(Event)
	Now   func() time.Duration
	After func(time.Duration, func())
}

// A Play takes a wallet through a case. It is safe for concurrent use.
type Play struct {
	c      *Case
	wallet Wallet

	mu sync.Mutex
	// next is the step that is due, and since when the one before it was taken.
	next  int
	since time.Duration
	reply Reply
	over  bool
	fault error
}

// NewPlay returns a play that has not begun.
func NewPlay(c *Case, wallet Wallet) *Play { return &Play{c: c, wallet: wallet} }

// Run plays the case, and fails the test unless the wallet does as recorded. The function lets so much time pass.
func (p *Play) Run(t *testing.T, pass func(time.Duration)) {
	t.Helper()
	p.await(0)
	over, fault := p.result()
	for ; !over; over, fault = p.result() {
		pass(100 * time.Millisecond)
	}
	switch differs := p.c.differs[p.wallet.Name]; {
	case differs && fault == nil:
		t.Errorf("cases.txt says that %s differs here, but it does not", p.wallet.Name)
	case differs:
		t.Logf("a known difference: %v", fault)
	case fault != nil:
		t.Error(fault)
	}
}

func (p *Play) result() (over bool, fault error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.over, p.fault
}

// Sent tells the play that the wallet has sent the purchase to a node.
func (p *Play) Sent(node int, reply Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over {
		return
	}
	s, waited := &p.c.steps[p.next], p.wallet.Now()-p.since
	if s.verb != "send" || s.node != anyNode && s.node != node || waited < s.least-early {
		p.over, p.fault = true, fmt.Errorf("cases.txt:%d: instead it sent to node %d, after %v", s.line, node, waited)
		return
	}
	p.reply, p.next, p.since = reply, p.next+1, p.wallet.Now()
	p.await(p.next)
}

// await sets the timer at which a step happens, or for a send is overdue.
func (p *Play) await(index int) {
	s := &p.c.steps[index]
	wait := s.most
	if s.verb == "send" {
		wait += p.wallet.Late
	}
	p.wallet.After(wait, func() {
		// The wallet may send before these calls return, so they are made without the lock.
		switch reply, due := p.take(index); {
		case !due:
			return
		case s.verb == "accepted" || s.verb == "refused":
			reply(s.refusal)
		default:
			p.wallet.Hear(Event(s.verb))
		}
		p.await(index + 1)
	})
}

// take moves past a step whose timer has fired, and reports whether there is something to do for it.
func (p *Play) take(index int) (reply Reply, due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch s := &p.c.steps[index]; {
	case p.over || p.next != index:
	case s.verb == "send":
		p.over, p.fault = true, fmt.Errorf("cases.txt:%d: it had not sent after %v", s.line, p.wallet.Now()-p.since)
	case s.verb == "end":
		p.over = true
	default:
		p.next, p.since = index+1, p.wallet.Now()
		return p.reply, true
	}
	return nil, false
}
