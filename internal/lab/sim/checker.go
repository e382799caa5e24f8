package sim

import (
	"slices"
	"time"

	"kestrel/chain"
)

// hiccup is how much of the age of unchecked work the real driver does not count as a backlog.
const hiccup = 40 * ms

// A checker stands for the processors that check a validator's signatures. They share each job, so
// only their joint speed matters. In a light weather a check takes a moment, and nothing queues.
type checker struct {
	p *process
	// perSignature is 0 in a light weather.
	perSignature time.Duration
	// The real driver gives payments at the door, and sub-blocks that the core is waiting for, priority over the rest.
	payments, subBlocks []check
	busy                bool
}

type check struct {
	sub   *chain.SubBlock // nil for a payment
	since time.Duration
	done  func()
}

func (c *checker) checkPayment(done func()) {
	if c.perSignature == 0 {
		done()
		return
	}
	c.payments = append(c.payments, check{since: c.p.w.now, done: done})
	c.work()
}

func (c *checker) checkSubBlock(sub *chain.SubBlock, done func()) {
	if w := c.p.w; c.perSignature == 0 {
		w.after(w.between(0, 5*ms), done)
		return
	}
	c.subBlocks = append(c.subBlocks, check{sub: sub, since: c.p.w.now, done: done})
	c.work()
}

func (c *checker) work() {
	if c.busy || len(c.payments)+len(c.subBlocks) == 0 {
		return
	}
	next := c.take()
	c.busy = true
	c.p.w.after(c.cost(next), func() {
		c.busy = false
		next.done()
		c.work()
	})
}

func (c *checker) take() (next check) {
	i := slices.IndexFunc(c.subBlocks, func(waiting check) bool { return c.urgent(waiting.sub) })
	if len(c.payments) > 0 && (i < 0 || c.payments[0].since < c.subBlocks[i].since) {
		next, c.payments = c.payments[0], c.payments[1:]
		return next
	}
	i = max(i, 0)
	next = c.subBlocks[i]
	c.subBlocks = slices.Delete(c.subBlocks, i, i+1)
	return next
}

// urgent reports whether the core is waiting for a sub-block. One that is about to propose waits for all.
func (c *checker) urgent(sub *chain.SubBlock) bool {
	view := &c.p.view
	return view.Hurry && (view.Awaited == nil || slices.ContainsFunc(view.Awaited.Refs, func(ref chain.Ref) bool {
		return ref.Lane == sub.Lane && sub.Mark.Compare(ref.Mark) <= 0
	}))
}

// cost leaves out the owner's signature. With capacities scaled down so far, those alone would fill the processors.
func (c *checker) cost(job check) time.Duration {
	switch {
	case job.sub == nil:
		return c.perSignature
	case !c.p.view.Needs(job.sub):
		return 0
	}
	return c.perSignature * time.Duration(len(job.sub.Payments))
}

// paymentWait returns how long a payment would wait for its check.
func (c *checker) paymentWait() time.Duration { return c.perSignature * time.Duration(len(c.payments)) }

// backlog returns how long the waiting sub-blocks will take, or how long they have already waited.
func (c *checker) backlog() (backlog time.Duration) {
	for _, waiting := range c.subBlocks {
		backlog += c.cost(waiting)
	}
	if len(c.subBlocks) > 0 {
		backlog = max(backlog, c.p.w.now-c.subBlocks[0].since-hiccup)
	}
	return backlog
}
