package stream

import (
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

// keepsBooks knows the previous release's statement and index by how they subscribe. A statement reads one account from a
// given seq. An index asks for signatures, as a till does, but a till reads one account from a recent seq.
func keepsBooks(p *api.SubscribeParams) bool {
	if p.Signed {
		return len(p.Accounts) != 1 || p.FromSeq <= 1
	}
	return len(p.Accounts) == 1 && p.FromSeq > 0
}

// misread returns the error that stops such a program before a payment which it would book wrongly.
// It takes a receipt's amount for all that moved, which is right only for a payee who is not the payer.
func (f *filter) misread(matches func() []match) *api.Error {
	if !f.previousBooks {
		return nil
	}
	for _, m := range matches() {
		r := m.receipt()
		_, followsPayee := f.accounts[r.Payee]
		if r.NeedsItsPostings() && (len(f.accounts) != 1 || !followsPayee || r.Payer == r.Payee) {
			return api.Errorf(api.CodeInvalidRequest, "this client is too old, so update it: block %d has a split or a hold, which it cannot read", m.frame.Header.Block)
		}
	}
	return nil
}
