package stream

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/encode"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// A Subscription first catches up in convoys, as fast as its
// client reads. Once it has been told what the hub has told, the hub takes over.
type Subscription struct {
	*filter
	subscriber *Subscriber
	id         uint64
	// head opens each of its notifications.
	head    []byte
	removed atomic.Bool
	// audience is nil until it is live. The hub's lock guards it.
	audience *audience

	// hush is nil unless it is quiet.
	hush *hush
	// afterEnd is as in api.SubscribeParams.
	afterEnd bool
	// permit is nil unless Require has set it.
	permit func() *api.Error
	// covers is nil unless Within has set it.
	covers func(seq uint64) *api.Error

	// Until it is live: what it was last told.
	told   *notice
	cursor replica.Cursor
	// opened is the seq of the lock that it began with, and checked of the one that Check was called for. That found a conflict, or the lock kept, or neither.
	opened, checked uint64
	conflict, kept  bool
}

// Opened returns the subscription's id, and the cursor that it starts from. Call it before CatchUp.
func (s *Subscription) Opened() (id uint64, start api.Cursor) {
	return s.id, s.told.event.Cursor
}

// Unchecked returns the seq of its cursor's lock, and what [replica.Feed.Unchecked] says of that. If there is a header,
// the caller should find out which hash the chain has at that seq, and call Check before CatchUp.
func (s *Subscription) Unchecked() (seq uint64, top *chain.Header, suspect bool) {
	top, suspect = s.subscriber.hub.config.Feed.Unchecked(s.cursor)
	return s.cursor.Locked(), top, suspect
}

// Check takes that hash. It is zero if the upstreams do not supply it, which counts as a conflict if the cursor is suspect.
func (s *Subscription) Check(hash chain.Hash, suspect bool) {
	if s.checked, s.conflict = s.cursor.Locked(), suspect; hash != (chain.Hash{}) {
		s.kept = s.cursor.IsLockedAt(hash)
		s.conflict = !s.kept
	}
}

// CatchUp starts the events. It returns once the hub has taken over, or the subscription or the context has ended.
func (s *Subscription) CatchUp(ctx context.Context) {
	hub := s.subscriber.hub
	for s.subscriber.socket.Drain(socket.Allowance) && s.wanted(ctx) {
		if more := s.pull(ctx); more {
			continue
		}
		retry := hub.join(s)
		if retry == nil {
			return
		}
		s.reassure()
		select {
		case <-retry:
		case <-time.After(healthPoll): // A hub that is behind does not rest, so go on without it.
		case <-ctx.Done():
		}
	}
}

// pull goes as far as the client will read, in a turn of its own or in the first convoy that passes.
func (s *Subscription) pull(ctx context.Context) (more bool) {
	hub := s.subscriber.hub
	own, all := s.subscriber.share.short, hub.shortTurns
	if s.cursor.Head()+shortBacklog < hub.config.Replica.Tips().Shown.Seq {
		own, all = s.subscriber.share.long, hub.longTurns
	}
	if got, more := s.await(ctx, own); !got {
		return more
	}
	defer own.give()
	if got, more := s.await(ctx, all); !got {
		return more
	}
	defer all.give()
	return hub.lead(s)
}

// await takes one of the turns, unless the subscription ends or rides in a convoy first. It then reports whether there is more to pull.
func (s *Subscription) await(ctx context.Context, t turns) (got, more bool) {
	for waiting := &s.subscriber.hub.waiting; s.wanted(ctx); s.reassure() {
		head := s.cursor.Head()
		r := waiting.enter(s)
		if got = t.take(r.boarded); !waiting.leave(r, head) {
			if got {
				t.give()
			}
			return false, <-r.more
		} else if got {
			return true, true
		}
	}
	return false, true
}

// step tells the feed's next event, and reports whether there was one and the node had room for it.
func (s *Subscription) step(c *convoy) bool {
	hub := s.subscriber.hub
	stale := hub.stale()
	step := s.next(c)
	if step == nil {
		if stale || s.removed.Load() || s.cursor.Locked() <= hub.config.Replica.Tips().Shown.Seq+mostAhead {
			return false
		}
		step = c.share(hub.config.Feed.Conflict(), stale) // The chain has gone on without that lock, as from backups.
	}
	stale = stale || step.stale
	if step.Type == api.EventReset && !step.Conflict {
		switch seq, top, suspect := s.Unchecked(); {
		case top == nil:
		case seq != s.checked && (suspect || seq == s.opened): // A later lock came from this node.
			s.startOver(stale)
			return false
		case seq == s.checked && s.conflict:
			step = c.share(hub.config.Feed.Conflict(), stale)
		}
	}
	// A backlog is old by nature, so being behind does not mark its events. But nothing in it may say that the stream is current.
	behind := hub.behind(step.Cursor)
	kept := step.Type == api.EventReset && !step.Conflict && (s.kept && s.checked == s.cursor.Locked() || hub.config.Feed.HasLockOf(s.cursor))
	n := step.notice(s.told, stale || behind && s.told.event.Stale, behind, kept)
	matches := step.passing(s.filter, n.frames)
	c.rides += 1 + len(matches)
	if refusal := s.checkPermit(n, len(matches) > 0); refusal != nil {
		s.close(refusal, stale)
		return false
	}
	if len(matches)*encode.ReceiptSize > socket.Allowance && (hub.config.Backlogs.Exhausted() || s.subscriber.socket.Rationed()) {
		return false
	}
	s.tell(s.qualify(n), matches)
	s.cursor = step.Cursor
	return true
}

// next returns the event that follows the cursor, or nil. Once the chain has ended and there is none, it ends the subscription.
func (s *Subscription) next(c *convoy) *sharedStep {
	hub := s.subscriber.hub
	ended := hub.ended()
	if ended == nil {
		return c.next(s.cursor)
	}
	stale := hub.stale()
	if kept, err := hub.config.Replica.Kept(); err == nil && s.afterEnd {
		if step, ok := kept.Next(s.cursor); ok {
			return c.share(step, stale)
		}
	}
	s.close(ended, true)
	return nil
}

// startOver ends a subscription that needs a Check, because the node has loaded a snapshot or learnt of a restart since it began.
func (s *Subscription) startOver(stale bool) {
	s.close(api.Errorf(api.CodeBehind, "this node must check the cursor against its chain: resume from it").After(resumeHint), stale)
}

// reassure sends a heartbeat, if one is due, to a subscription that is getting nowhere: it is waiting
// for a turn or for room, or has seen more than this node has. Either way this node is not current for it.
func (s *Subscription) reassure() {
	due := time.Since(s.told.at) >= heartbeatAfter || s.subscriber.hub.stale() && !s.told.event.Stale
	if due && !s.subscriber.socket.Full() {
		s.tell(s.told.repeat(api.EventHeartbeat, true), nil)
	}
}

func (s *Subscription) wanted(ctx context.Context) bool { return !s.removed.Load() && ctx.Err() == nil }

// tell sends a notice that is for this subscription alone.
func (s *Subscription) tell(n *notice, matches []match) {
	s.send(n, n.body(s.filter, matches), len(matches) > 0)
	s.told = n
}

func (s *Subscription) send(n *notice, body []byte, matched bool) {
	var fields []byte // those that are not in the body, which many share
	if s.hush != nil {
		instead, skipped := s.hush.sift(n, matched)
		if instead == nil {
			return
		} else if instead != n {
			body = instead.bare(false)
		}
		if skipped > 0 {
			fields = append(strconv.AppendUint(append(fields, `"skipped":`...), skipped, 10), ',')
		}
	}
	// A live event is as old as what it must wait behind. Only the hub sends those, and it has dated the notice.
	if s.audience != nil && !n.event.Stale && s.subscriber.socket.Late(n.at, mostLag*chain.PartialInterval) {
		fields = append(fields, `"stale":true,`...)
	}
	head := s.head
	if fields != nil {
		head, body = slices.Concat(head, []byte("{"), fields), body[len("{"):]
	}
	if matched && s.compact {
		s.subscriber.socket.SendBinary(head, body)
	} else {
		s.subscriber.socket.Send(head, body)
	}
}
