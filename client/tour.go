package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// A tour takes one operation from node to node until one of them serves it. Its Course decides where to, and when.
type tour struct {
	retry.Course
	nodes *pool
	// last is the latest failure.
	last error
	// afterEnd says that the operation is of use even if the chain has ended.
	afterEnd bool
	// absence has the nodes that say that what it looks for never executed, if that has no proof.
	absence quorum
	// unwilling has the nodes that have said, since the last success, that they will never serve it.
	unwilling []int
	// isRead says that two of those are enough.
	isRead bool
	// sendsAct says that one lane's refusal is. It must not look for a more lenient one.
	sendsAct bool
}

func (p *pool) tour() tour {
	p.recall()
	return tour{nodes: p, Course: p.advisor.Begin()}
}

// onPruned says how long a question about a payment's fate goes on at nodes that lack its time.
func (p *pool) onPruned() retry.Persistence {
	if p.config.HasIndex {
		return retry.AskThoseInReach
	}
	return retry.AskAll
}

// recover does what an error asks for: it waits, or moves to the next node. It
// returns an error if there is no point in going on.
func (t *tour) recover(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), t.last)
	}
	err = t.nodes.doubtEnd(ctx, t.Node, err)
	if !t.afterEnd {
		if stop := t.nodes.stopped(ctx); stop != nil {
			return stop
		}
	}
	if t.last = err; hasCode(err, api.CodePruned) || hasCode(err, api.CodeNoMethod) {
		t.absence.unable = with(t.absence.unable, t.nodes.name(t.Node))
	}
	refusal, _ := errors.AsType[*api.Error](err)
	if t.Failures == 0 {
		t.unwilling = nil
	}
	switch {
	case hasCode(err, api.CodeNoMethod), hasCode(err, api.CodePruned) && t.OnPruned != retry.KeepAsking:
		t.noteUnwilling()
	case saysNever(err) && (!t.sendsAct || !refusal.Refused()):
		again := t.noteUnwilling()
		if t.isRefusedByAll(again) {
			return err
		} else if !again { // It may be right, so it is not suspected yet.
			t.Node, t.Failures = (t.Node+1)%len(t.nodes.links), t.Failures+1
			return nil
		}
		refusal = nil
	}
	switch pause, goOn := t.Recover(refusal, uptime(), rand.Float64()); {
	case !goOn:
		return err
	case t.nodes.isClosed():
		return ErrClosed
	case !wait.For(ctx, pause):
		return errors.Join(ctx.Err(), err)
	}
	return nil
}

func (t *tour) noteUnwilling() (again bool) {
	if again = slices.Contains(t.unwilling, t.Node); !again {
		t.unwilling = append(t.unwilling, t.Node)
	}
	return again
}

// isRefusedByAll reports whether a "never" ends the operation. Once it has come round again, the nodes that are out of reach do not count.
func (t *tour) isRefusedByAll(again bool) bool {
	for node := range t.nodes.links {
		if !slices.Contains(t.unwilling, node) && (!again || t.nodes.openLink(node) != nil) {
			return t.isRead && len(t.unwilling) > 1
		}
	}
	return true
}

// read runs a query until a node answers it, or all have failed three times.
func (p *pool) read(ctx context.Context, query func(*link) error) error {
	t := p.tour()
	return t.read(ctx, func(l *link) (api.AsOf, error) { return api.AsOf{}, cmp.Or(query(l), p.known.stopped()) })
}

// promptly returns the first result of a read. Whenever a head start passes without one, it begins that read again at the next node.
func promptly[T any](p *pool, read func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, len(p.links))
	for round := 1; ; round++ {
		first := p.advisor.Begin().Node
		go func() {
			value, err := read()
			results <- result{value, err}
		}()
		var overdue <-chan time.Time
		if round < len(p.links) {
			overdue = time.After(p.watches[first].headStart())
		}
		select {
		case r := <-results:
			return r.value, r.err
		case <-overdue:
			p.advisor.Unanswered(first, uptime())
		}
	}
}

// readFurthest is read for a query that a stale node, or one of an ended chain, can answer too. If no
// current node is in reach, the last answer is from the one that has got furthest.
func (p *pool) readFurthest(ctx context.Context, query func(*link) (api.AsOf, error)) error {
	t := p.tour()
	t.afterEnd = true
	return t.read(ctx, query)
}

func (t *tour) read(ctx context.Context, query func(*link) (api.AsOf, error)) error {
	t.isRead = true
	for poll := retry.NewPoll(len(t.nodes.links)); ; {
		var asOf api.AsOf
		l, err := t.nodes.link(ctx, t.Node)
		if err == nil {
			asOf, err = query(l)
		}
		if err != nil {
			poll.Failed(t.Node)
		} else if asOf.Stale && !poll.Stale(t.Node, asOf.Seq, uptime()) {
			err = ErrStale
		}
		if err == nil || t.Laps() == 3 || errors.Is(err, ErrSigner) {
			return err
		}
		if err := t.recover(ctx, err); err != nil {
			return err
		}
	}
}
