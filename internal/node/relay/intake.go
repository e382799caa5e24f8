package relay

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

// catchUpOnNews handles all the news that waits. Until then, neighbours that have long spoken would seem silent.
func (f *Follower) catchUpOnNews() {
	for range len(f.news) {
		f.handle(<-f.news)
	}
}

// handle takes one event from a link, and drops the link if the event is false.
func (f *Follower) handle(e event) {
	from := e.from
	if f.uplinks[from.id] == nil {
		return
	}
	var err error
	switch message := e.message.(type) {
	case connected:
		f.node.Connected(from.id)
		f.contacts.opened(from)
	case closed:
		if refusal, ok := errors.AsType[rejected](message.err); ok {
			err = refusal.error
		} else {
			f.closed(from, message.err)
		}
	case arrived:
		f.node.Arrived(e.at, from.id, tree.Tip(message))
	case referrals:
		f.node.Referred(f.server.now(), message)
	case grant:
		f.node.Answered(f.server.now(), from.id, bool(message))
		from.followed.Store(f.node.Follows(from.id))
	case *status:
		err = f.hear(e.at, from, message)
	default:
		if answer, ok := message.(*ancestorAnswer); ok {
			from.questions.answer(answer)
		}
		// What a former parent still had on its way is of no use.
		if f.node.Follows(from.id) && !f.server.halted() {
			err = f.apply(from, message)
			f.node.Advanced(f.server.now(), f.progress())
		}
	}
	switch {
	case err == nil || f.config.Store.Err() != nil:
	case errors.Is(err, branch.ErrFalseOutcome):
		f.falseOutcomes.Inc()
		f.refusals.Do(func() { f.config.Log.Warn("a proposer has signed a false outcome", "error", err, "url", from.url) })
	case errors.Is(err, branch.ErrDetached) || errors.Is(err, branch.ErrUncertified) ||
		errors.Is(err, replica.ErrOldSnapshot) || errors.Is(err, errOutOfTurn) || errors.Is(err, chain.ErrEpoch):
		f.closed(from, err)
	case errors.Is(err, replica.ErrUnprovenSnapshot) || errors.Is(err, replica.ErrFork):
		f.refusals.Do(func() {
			f.config.Log.Warn("not loading a neighbour's chain", "error", err, "url", from.url, "locked", f.progress().Locked)
		})
		f.closed(from, err)
	default:
		f.lied(from, err)
	}
}

// hear checks a head's signature only if it matters, which is when we lack it.
func (f *Follower) hear(at time.Duration, from *uplink, s *status) error {
	if f.progress().Lacks(s.Head) && s.header != f.verified {
		if err := f.config.Replica.Network().VerifyHeader(&s.header); err != nil {
			return err
		}
		f.verified = s.header
	}
	from.lane = s.Lane
	f.node.Heard(at, from.id, s.Status)
	return nil
}

func (f *Follower) apply(from *uplink, message any) error {
	switch message := message.(type) {
	case frame:
		if f.config.Trace != nil && f.progress().Lacks(tipOf(&message.Header)) {
			f.config.Trace(monitor.Received, from.lane, message.Header.Seq, time.Since(message.arrived))
		}
		return f.takeFrame(message)
	case beginning:
		f.config.Replica.ExecuteAhead(message.parent, message.slot, message.runs)
		return nil
	case *chain.Certificate:
		return f.chooser.Certificate(message)
	case *chunk:
		return f.load(from, message)
	case *ancestorAnswer:
		return f.takeProof(from, message)
	}
	panic(fmt.Sprintf("relay: no handler for %T", message))
}

// takeFrame passes a new partial block on before it executes it, so that the executions down a path of the tree overlap.
// The followers check the outcomes for themselves, as we are about to, before they show any.
func (f *Follower) takeFrame(message frame) error {
	f.chooser.PassOn = func(complete replica.Decoded) {
		// Only now is it certain that our followers can decode the message, and that its receipts are true.
		if message.encoded != nil {
			f.server.frames.message(&message.Header, message.encode)
		}
		f.server.passOn(&frame{Decoded: complete, encoded: message.encoded})
		runtime.Gosched() // on one thread, the pumps would otherwise wait for the execution after all
	}
	err := f.chooser.Frame(message.Decoded)
	if err == nil {
		f.server.unexecuted.Store(nil) // the feed has it now, and knows if it is revoked
	}
	if errors.Is(err, branch.ErrDetached) && message.Header.Term < f.config.Replica.Head().Header.Term {
		return nil // The other parent was first with the branch that replaces this one.
	}
	return err
}

func (f *Follower) closed(from *uplink, err error) {
	text := fmt.Sprintf("%.500v", err) // It may quote the neighbour, who could otherwise fill the log.
	if from.id == f.node.Upstream() {
		f.config.Log.Info("lost the upstream", "url", from.url, "error", text)
	} else if f.node.Follows(from.id) {
		f.config.Log.Info("lost the second parent", "url", from.url, "error", text)
	}
	if _, ok := errors.AsType[mismatch](err); ok && text != f.complaint {
		f.complaint = text
		f.config.Log.Warn("cannot follow a node", "url", from.url, "error", text)
	}
	f.contacts.ended(from, text)
	f.node.Closed(f.server.now(), from.id)
	from.cancel()
	delete(f.uplinks, from.id)
}

func (f *Follower) lied(from *uplink, err error) {
	f.config.Log.Warn("a neighbour sent false data", "url", from.url, "error", err)
	f.lies.Inc()
	f.contacts.ended(from, "it sent false data")
	f.node.Lied(f.server.now(), from.id)
	from.cancel() // A liar's answers are not worth waiting for.
}
