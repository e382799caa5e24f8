package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A stream is what one subscriber believes, whichever nodes told it.
type stream struct {
	subscriber uint32
	node       string
	opened     history.Exchange
	filter     filter
	fromSeq    uint64
	// shown starts with the last final position and ends with the head. It is empty before the first event.
	shown                              []shown
	locked                             uint64
	lateHeartbeats, veryLateHeartbeats int
	// fled is when it last left a node that a fault had struck.
	fled time.Time
	// heard is when its subscription began, or last had an event. confirmed counts only locked and final events.
	heard, confirmed time.Time
}

type shown struct {
	chain.Position
	receipts []history.Receipt
}

func (s *stream) String() string { return fmt.Sprintf("subscriber %d at %s", s.subscriber, s.node) }

func (s *stream) head() chain.Position { return s.shown[len(s.shown)-1].Position }

// find returns where in shown the position is, or -1.
func (s *stream) find(p chain.Position) int {
	return slices.IndexFunc(s.shown, func(x shown) bool { return x.Position == p })
}

func (s *stream) startAfter(p chain.Position) { s.shown, s.locked = []shown{{Position: p}}, p.Seq }

func (h *host) subscribed(r *history.Subscribed) error {
	if r.Params.Share != nil && r.Params.Share.Of == 0 {
		return fmt.Errorf("subscriber %d has a share of no parts", r.Subscriber)
	}
	if r.Params.Quiet {
		return fmt.Errorf("%w: subscriber %d is quiet, so its gaps cannot be seen", ErrIncomplete, r.Subscriber)
	}
	s := h.streams[r.Subscriber]
	if s == nil || r.Params.Cursor == "" {
		s = &stream{subscriber: r.Subscriber, fromSeq: r.Params.FromSeq}
		h.streams[r.Subscriber] = s
	}
	if h.hindered(s.opened, r.Asked) {
		s.fled = r.Answered
	}
	s.node, s.opened, s.filter, s.heard, s.confirmed = r.Node, r.Exchange, h.newFilter(&r.Params), r.Answered, r.Answered
	s.lateHeartbeats, s.veryLateHeartbeats = 0, 0
	h.checkAsOf(r.Exchange, r.Result.AsOf, chain.Provisional)
	return nil
}

func (h *host) unsubscribed(r *history.Unsubscribed) {
	if s := h.streams[r.Subscriber]; s != nil {
		h.checkSilence(s, r.At)
		h.checkStandstill(s, r.At)
	}
}

func (h *host) event(e *history.Event) error {
	s := h.streams[e.Subscriber]
	if s == nil {
		return fmt.Errorf("%w: subscriber %d has events but no subscription", ErrIncomplete, e.Subscriber)
	}
	h.figures.Events++
	s.heard = e.At
	if e.Type != api.EventHeartbeat {
		s.lateHeartbeats, s.veryLateHeartbeats = 0, 0
	}
	switch {
	case e.Type == api.EventEnded:
	case e.Type == api.EventHeartbeat:
		h.heartbeat(s, e)
	case e.Type == api.EventReset:
		h.reset(s, e)
	case e.Type == api.EventPartial:
		h.partial(s, e)
	case len(s.shown) == 0:
		h.violate(HonestStream, "a stream has a gap", "%v began with %q", s, e.Type)
	case e.Type == api.EventLocked:
		h.locked(s, e)
	case e.Type == api.EventFinal:
		h.final(s, e)
	case e.Type == api.EventRevoked:
		h.revoked(s, e)
	default:
		h.violate(HonestStream, "an event is of no known type", "%v got %q", s, e.Type)
	}
	return nil
}

func (h *host) partial(s *stream, e *history.Event) {
	const evidence = "%v got partial block %d, %v, after %d, %v"
	p, onChain := e.Position, h.checkPosition(s.node, e.At, e.Position, chain.Provisional)
	if p.Seq == 0 || p.Seq > h.tip().Seq+1 && len(s.shown) == 0 {
		h.violate(Durable, "something locked or final is not in the chain", "%v began at partial block %d", s, p.Seq)
		return
	}
	if len(s.shown) == 0 {
		s.startAfter(h.partials[p.Seq-1].header.Position())
		if s.fromSeq != 0 && p.Seq != s.fromSeq || s.fromSeq == 0 && p.Part != 1 {
			h.violate(HonestStream, "a stream has a gap", "%v began at partial block %d, part %d", s, p.Seq, p.Part)
		}
	}
	switch head := s.head(); {
	case p.Seq > head.Seq+1:
		h.violate(HonestStream, "a stream has a gap", evidence, s, p.Seq, p.Hash, head.Seq, head.Hash)
	case s.find(p) >= 0 || onChain && p.Seq <= s.shown[0].Seq:
		h.violate(HonestStream, "a stream repeats itself", evidence, s, p.Seq, p.Hash, head.Seq, head.Hash)
		return
	case p.Seq <= head.Seq || onChain && !h.has(head) || e.Header != nil && e.Header.Parent != head.Hash:
		h.violate(AnnouncedRollback, "a stream contradicts itself without a revocation", evidence, s, p.Seq, p.Hash, head.Seq, head.Hash)
	}
	s.shown = append(s.shown, shown{p, e.Receipts})
	h.checkSigned(s, e)
	if onChain {
		h.checkReceipts(s, e)
		return
	}
	if h.noteUnkept(e); p.Seq > h.tip().Seq && len(e.Receipts) > 0 {
		h.violate(Durable, "the recorded chain ends before receipts that were shown", "%v got some in partial block %d", s, p.Seq)
	}
}

// checkSigned checks the header and certificate, if the event has them.
func (h *host) checkSigned(s *stream, e *history.Event) {
	if header := e.Header; header != nil {
		verified := h.has(e.Position) && *header == h.partials[e.Position.Seq].header
		if !verified && (header.Position() != e.Position || !h.proposed(header)) {
			h.violate(HonestStream, "an event's header is false", "%v, partial block %d", s, e.Position.Seq)
		}
	}
	if c := e.Certificate; c != nil {
		if c.Seq < e.Position.Seq || c.Seq <= h.tip().Seq && h.partials[c.Seq].header.Hash != c.Hash || !h.hasGoodVotes(c) {
			h.violate(Durable, "a certificate is false", "%v, partial block %d", s, e.Position.Seq)
		}
	}
}

// hasGoodVotes reports whether a certificate's votes are good. Every witness is sent the same ones, so each is verified once.
func (c *checker) hasGoodVotes(certificate *chain.Certificate) bool {
	return c.certified.get(sha256.Sum256(certificate.Append(nil)), func() bool { return c.network.VerifyCertificate(certificate) == nil })
}

// confirm checks a position that the event raises to a level. It returns where in shown it is, or -1.
func (h *host) confirm(s *stream, e *history.Event, level chain.Level) int {
	const evidence = "%v was told that partial block %d is %v, with its head at %d"
	h.checkPosition(s.node, e.At, e.Position, level)
	h.checkSigned(s, e)
	s.confirmed = e.At
	i := s.find(e.Position)
	switch seq, head := e.Position.Seq, s.head().Seq; {
	case seq <= s.shown[0].Seq || level == chain.Locked && seq <= s.locked:
		h.violate(HonestStream, "a stream repeats itself", evidence, s, seq, level, head)
		return -1
	case seq > head:
		h.violate(HonestStream, "a stream has a gap", evidence, s, seq, level, head)
	case i < 0:
		h.violate(AnnouncedRollback, "a stream contradicts itself without a revocation", evidence, s, seq, level, head)
	}
	return i
}

func (h *host) locked(s *stream, e *history.Event) {
	if h.confirm(s, e, chain.Locked) >= 0 {
		s.locked = e.Position.Seq
	}
}

func (h *host) final(s *stream, e *history.Event) {
	i := h.confirm(s, e, chain.Final)
	if i < 0 {
		return
	}
	if e.Position.Block > s.shown[1].Block {
		h.violate(HonestStream, "a stream has a gap", "%v was never told that block %d is final", s, s.shown[1].Block)
	}
	at, hindered := h.momentOf(e.At), h.hindered(s.opened, e.At) || e.At.Sub(s.fled) < inFlight
	for _, part := range s.shown[1 : i+1] {
		for _, r := range part.receipts {
			if p := h.paymentAt(r.Seq, r.Index); p != nil && p.is(r.ID) {
				p.told.note(at, hindered)
			}
		}
	}
	s.shown, s.locked = slices.Delete(s.shown, 0, i), max(s.locked, e.Position.Seq)
}

func (h *host) revoked(s *stream, e *history.Event) {
	const evidence = "%v was sent back to partial block %d, from %d with %d locked"
	h.figures.Revocations++
	h.upset(h.undoing(e.Position, e.At), AnnouncedRollback, "something was revoked, without a fault", evidence, s, e.Position.Seq, s.head().Seq, s.locked)
	if e.Position.Seq < s.locked {
		h.violate(AnnouncedRollback, "something locked was revoked", evidence, s, e.Position.Seq, s.head().Seq, s.locked)
	}
	i := s.find(e.Position)
	if i < 0 {
		h.violate(AnnouncedRollback, "a revocation returns to a position never shown", evidence, s, e.Position.Seq, s.head().Seq, s.locked)
		s.startAfter(e.Position)
		return
	}
	var undone []history.Receipt
	for _, part := range s.shown[i+1:] {
		undone = append(undone, part.receipts...)
	}
	slices.SortFunc(e.Receipts, func(a, b history.Receipt) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Index, b.Index))
	})
	if !e.Incomplete && !slices.Equal(e.Receipts, undone) {
		h.violate(AnnouncedRollback, "a revocation does not list the receipts that it takes back",
			"%v had been shown %d after partial block %d, and it lists %d", s, len(undone), e.Position.Seq, len(e.Receipts))
	}
	s.shown, s.locked = s.shown[:i+1], min(s.locked, e.Position.Seq)
}

// reset is a gap too, but an announced one. It leaves all that was not final in doubt.
func (h *host) reset(s *stream, e *history.Event) {
	reset := harmAt(harmDisorder, e.At)
	reset.node = s.node
	h.upset(reset, HonestStream, "a stream was reset, without a fault", "%v to partial block %d", s, e.Position.Seq)
	h.checkPosition(s.node, e.At, e.Position, chain.Final)
	if len(s.shown) > 0 && e.Position.Seq < s.locked {
		h.violate(AnnouncedRollback, "something locked was revoked", "%v was reset to partial block %d with %d locked", s, e.Position.Seq, s.locked)
	}
	s.startAfter(e.Position)
}

func (h *host) heartbeat(s *stream, e *history.Event) {
	h.checkHeartbeat(s, e)
	if len(s.shown) > 0 && h.has(s.head()) && h.has(e.Position) && e.Position.Seq > s.head().Seq {
		h.violate(HonestStream, "a stream has a gap", "%v got a heartbeat at partial block %d, with its head at %d", s, e.Position.Seq, s.head().Seq)
	}
}
