package stream

import (
	"bytes"
	"cmp"
	"fmt"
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
	if hasNewAct(r) {
		r = new(*r)
		r.Act = nil
	}
	return r
}

// A previousProgram is one of that release's that keeps books, as far as its subscription shows.
type previousProgram uint8

const (
	anyProgram previousProgram = iota
	previousStatement
	previousIndex
)

// identify tells them apart. A statement reads one account from a given seq. An index asks for signatures, and is no till.
func identify(p *api.SubscribeParams, of *Subscriber) previousProgram {
	switch {
	case of.PreviousRelease && !p.Signed && len(p.Accounts) == 1 && p.FromSeq > 0:
		return previousStatement
	case of.PreviousRelease && p.Signed && tillOf(p, of) == nil:
		return previousIndex
	}
	return anyProgram
}

// misread returns the error that stops such a program before a payment which it would get wrong.
func (f *filter) misread(matches func() []match) *api.Error {
	switch f.program {
	case previousIndex:
		return stopAt(matches(), hasNewTerms)
	case previousStatement: // It takes the amount for all that moved, which is right only for a payee who is not the payer.
		return stopAt(matches(), func(r *chain.Receipt) bool {
			return r.NeedsItsPostings() && (!f.follows(&r.Payee) || r.Payer == r.Payee)
		})
	default:
		return nil
	}
}

// hasNewTerms reports whether an old index would store the receipt without its terms, which no upgrade could bring back.
func hasNewTerms(r *chain.Receipt) bool { return !r.Details.IsZero() || hasNewAct(r) }

func hasNewAct(r *chain.Receipt) bool {
	return r.Act != nil && !r.Act.AllowedBy(chain.FirstProtocol.Rules())
}

func stopAt(matches []match, misreads func(*chain.Receipt) bool) *api.Error {
	for _, m := range matches {
		if misreads(m.receipt()) {
			return tooOld("block %d has a kind of payment that it cannot read", m.frame.Header.Block)
		}
	}
	return nil
}

func tooOld(why string, args ...any) *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "this client is too old, so update it: "+why, args...)
}

// A previousTill is a till of that release, in Go or TypeScript. It does not recognize a second attempt after a decline, and would
// call the request expired. So once such an attempt is paid that may be for its request, its stream ends at that expiry.
//
// Its cursors carry this state to the next node. They also tell it from the index of one account, which resumes in the same way.
type previousTill struct {
	// firstSeq is where it began. Its request cannot be paid before the slot earliest.
	firstSeq uint64
	earliest chain.Slot
	// stop is the slot at which to end, or zero.
	stop chain.Slot
	// mayBeIndex is for one that began at the genesis, as an index does.
	mayBeIndex bool
	// marks is false while it may resume at a node of that release, which would refuse a longer cursor.
	marks bool
}

const (
	tillMark, tillState = ".till-", "%d-%d-%d"
	// requestPartials is a little more than a request lasts.
	requestPartials = 620
)

// tillOf returns nil unless the subscription looks like such a till's.
func tillOf(p *api.SubscribeParams, of *Subscriber) *previousTill {
	if of.KnowsRetries || !p.Signed || p.Quiet || len(p.Accounts) != 1 || of.PreviousRelease && p.FromSeq == 1 && !of.NewChain {
		return nil
	}
	t := &previousTill{firstSeq: p.FromSeq, marks: of.AfterSwitch}
	if _, state, _ := strings.Cut(string(p.Cursor), tillMark); p.FromSeq == 0 {
		if _, err := fmt.Sscanf(state, tillState, &t.firstSeq, &t.earliest, &t.stop); err != nil {
			return nil
		}
	}
	t.mayBeIndex = of.PreviousRelease && t.firstSeq == 1
	return t
}

func unmarked(cursor api.Cursor) api.Cursor {
	plain, _, _ := strings.Cut(string(cursor), tillMark)
	return api.Cursor(plain)
}

func (t *previousTill) marked(cursor api.Cursor) api.Cursor {
	if t == nil || !t.marks {
		return cursor
	}
	return cursor + tillMark + api.Cursor(fmt.Sprintf(tillState, t.firstSeq, t.earliest, t.stop))
}

// markedIn is marked for an event that is encoded already.
func (t *previousTill) markedIn(event []byte, cursor api.Cursor) []byte {
	if t == nil {
		return event
	}
	return bytes.Replace(event, []byte(`"cursor":"`+cursor), []byte(`"cursor":"`+t.marked(cursor)), 1)
}

// check returns the error that must take a notice's place, if any.
func (t *previousTill) check(n *notice, matches func() []match) *api.Error {
	if t == nil || n.event.Type != api.EventPartial {
		return nil
	}
	switch header := n.event.Header; {
	case header.Seq == t.firstSeq && header.Seq > 1:
		t.earliest = header.Slot
	case t.mayBeIndex && header.Seq > requestPartials:
		return stopAt(matches(), hasNewTerms)
	case header.Seq > t.firstSeq+3*requestPartials: // No till follows for so long.
		t.marks = false
		return nil
	}
	for _, m := range matches() {
		request, attempt, ok := m.receipt().Request()
		if ok && attempt.Retry != 0 && m.receipt().Outcome == chain.Paid && request.IsPlain() && request.FirstSlot() >= t.earliest {
			t.stop = min(cmp.Or(t.stop, request.Expiry.LastSlot()), request.Expiry.LastSlot())
		}
	}
	if t.stop == 0 || n.event.Header.Slot < t.stop {
		return nil
	}
	return tooOld("a request of this account was paid at a second attempt, which it cannot recognize")
}
