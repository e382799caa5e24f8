package stream

import (
	"bytes"
	"cmp"
	"strings"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// replayedFrames covers the ten seconds that a till of the previous release reads for each sale of the default lifetime.
	replayedFrames = 128
	// largestReplayed bounds the memory at about half a million receipts.
	largestReplayed = 4096
)

// A replayCache holds on to the recent frames that such tills have read, so that the replica need not decode them again for the next.
type replayCache [replayedFrames]atomic.Pointer[chain.Frame]

func (c *replayCache) keep(s *Subscription, frame *chain.Frame) {
	isTill := s.signed && len(s.accounts) == 1
	if isTill && frame != nil && len(frame.Receipts) <= largestReplayed && frame.Header.Seq+replayedFrames > s.subscriber.hub.config.Replica.Tips().Shown.Seq {
		c[frame.Header.Seq%replayedFrames].Store(frame)
	}
}

// pass lets go of the frame that a new head has made too old.
func (c *replayCache) pass(head uint64) {
	cell := &c[head%replayedFrames]
	if old := cell.Load(); old != nil && old.Header.Seq != head {
		cell.CompareAndSwap(old, nil)
	}
}

// readable leaves out of a receipt the reasons and acts that the previous release's Go client does not know.
// It would fail to decode the whole event, at every node, so anybody could stop a till by being declined there.
func (f *filter) readable(r *chain.Receipt) *chain.Receipt {
	if !f.previousRelease {
		return r
	}
	if r.Reason > chain.NotAllowed {
		r = new(*r)
		r.Reason = 0
	}
	if r.Act != nil && !r.Act.AllowedBy(chain.FirstProtocol.Rules()) {
		r = new(*r)
		r.Act = nil
	}
	return r
}

// A previousProgram is one of that release's, as far as its subscription shows which.
type previousProgram uint8

const (
	anyProgram previousProgram = iota
	previousStatement
	previousIndex
	previousTill
)

// tillMark ends the cursors of a previousTill. Without it, one that resumes would look like the index of one account.
const tillMark = ".till"

// identify tells the programs apart. A statement reads one account from a given seq.
// An index asks for signatures, as a till does, but a till begins at a recent seq.
func identify(p *api.SubscribeParams, of *Subscriber) previousProgram {
	oneAccount := len(p.Accounts) == 1
	switch {
	case !of.PreviousRelease:
	case !p.Signed && oneAccount && p.FromSeq > 0:
		return previousStatement
	case p.Signed && oneAccount && (p.FromSeq > 1 || p.FromSeq == 1 && of.NewChain || p.Cursor != unmarked(p.Cursor)):
		if of.AfterSwitch { // Until then it may resume at a node that knows no mark.
			return previousTill
		}
	case p.Signed:
		return previousIndex
	}
	return anyProgram
}

func unmarked(cursor api.Cursor) api.Cursor {
	return api.Cursor(strings.TrimSuffix(string(cursor), tillMark))
}

func (f *filter) marked(cursor api.Cursor) api.Cursor {
	if f.program == previousTill {
		return cursor + tillMark
	}
	return cursor
}

// markedIn is marked for an event that is encoded already.
func (f *filter) markedIn(event []byte, cursor api.Cursor) []byte {
	if f.program != previousTill {
		return event
	}
	return bytes.Replace(event, []byte(`"cursor":"`+cursor), []byte(`"cursor":"`+f.marked(cursor)), 1)
}

// misread returns the error that stops such a program before a payment which it would get wrong.
func (f *filter) misread(matches func() []match) *api.Error {
	if f.program != previousStatement && f.program != previousIndex {
		return nil
	}
	for _, m := range matches() {
		if f.misreads(m.receipt()) {
			return api.Errorf(api.CodeInvalidRequest, "this client is too old, so update it: block %d has a kind of payment that it cannot read", m.frame.Header.Block)
		}
	}
	return nil
}

func (f *filter) misreads(r *chain.Receipt) bool {
	if f.program == previousIndex { // It would store the row without its terms, and no upgrade could bring those back.
		return !r.Details.IsZero() || f.readable(r).Act != r.Act
	}
	// A statement takes the amount for all that moved, which is right only for a payee who is not the payer.
	return r.NeedsItsPostings() && (!f.follows(&r.Payee) || r.Payer == r.Payee)
}

// An expiryGuard keeps a till of that release, in Go or TypeScript, from calling a paid request expired. Such a till does not
// recognize a second attempt after a decline. So once one is paid that may be for its request, its stream ends at that expiry.
type expiryGuard struct {
	// The till's request cannot be paid before the slot earliest. firstSeq is where the subscription began.
	firstSeq uint64
	earliest chain.Slot
	resumed  bool
	// stop is the slot at which to end, or zero.
	stop chain.Slot
}

// guardedPartials is three times what a request lasts. Whoever follows for longer is no till.
const guardedPartials = 1800

// guardFor returns nil unless the subscription looks like such a till's.
func guardFor(p *api.SubscribeParams, of *Subscriber) *expiryGuard {
	resumed := p.Cursor != unmarked(p.Cursor)
	if of.KnowsRetries || !p.Signed || p.Quiet || len(p.Accounts) != 1 || p.FromSeq == 0 && !resumed {
		return nil
	}
	return &expiryGuard{resumed: resumed}
}

// check returns the error that must take a notice's place, if any.
func (g *expiryGuard) check(n *notice, matches func() []match) *api.Error {
	if g == nil || n.event.Type != api.EventPartial {
		return nil
	}
	header := n.event.Header
	if g.firstSeq == 0 {
		if g.firstSeq = header.Seq; header.Seq > 1 && !g.resumed {
			g.earliest = header.Slot
		}
	} else if header.Seq > g.firstSeq+guardedPartials {
		return nil
	}
	for _, m := range matches() {
		request, attempt, ok := m.receipt().Request()
		if ok && attempt.Retry != 0 && m.receipt().Outcome == chain.Paid && request.IsPlain() && request.FirstSlot() >= g.earliest {
			g.stop = min(cmp.Or(g.stop, request.Expiry.LastSlot()), request.Expiry.LastSlot())
		}
	}
	if g.stop == 0 || header.Slot < g.stop {
		return nil
	}
	return api.Errorf(api.CodeInvalidRequest, "this client is too old, so update it: a request of this account was paid at a second attempt, which it cannot recognize")
}
