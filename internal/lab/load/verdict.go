package load

import (
	"cmp"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/retry"
)

const (
	// A question waits at the node for its verdict, so that the verdict is timed when it comes. A purchase
	// has one open at a time, unless that node has answered nothing for questionPatience: it may be the wrong one.
	questionPatience = 500 * time.Millisecond
	// questionPause is the least time between two questions about a purchase.
	questionPause = 150 * time.Millisecond
	// A late node counts as advancing for stayingAfter a partial block. Another must be muchFurther, in partial blocks, to take its questions.
	stayingAfter, muchFurther = time.Second, 20
	// mostQuestions is how many may be unanswered at one node, however old they are.
	// A look-up on a node's disk is costly, and a flood of them keeps a node from ever catching up.
	mostQuestions, mostFarQuestions = 128, 1
)

// inquire asks for the verdict on a purchase that should have been final at its shop by now.
func (l *Load) inquire(p *purchase, now, expiry time.Duration) func() {
	lastSlot, due := l.nextVerdict(p, expiry)
	if now < max(due, p.askAt) {
		return nil
	}
	if p.asking != nil && !p.asking.silentFor(questionPatience) {
		p.askAt = now + questionPatience
		return nil
	}
	question := api.PaymentParams{ID: p.id, LastSlot: lastSlot, Wait: chain.Final, TimeoutMS: int(retry.FinalityHold.Milliseconds())}
	source, whileStale := l.whomToAsk(p, now)
	question.WhileStale = whileStale
	if source == nil {
		return nil
	}
	p.asks++
	p.askAt, p.asking = now+questionPatience, source
	source.questions.Add(1)
	return func() {
		l.askPayment(source, question, func(answer *api.Payment, err error) {
			source.questions.Add(-1)
			l.change(p, func(answered time.Duration) {
				if p.asking == source {
					p.askAt, p.asking = max(answered, now+questionPause), nil
				}
				if err == nil {
					p.learn(answer, lastSlot, answered, &l.tally)
				}
			})
		})
	}
}

// whomToAsk returns the node for a question about a purchase, or nil if none has room.
//
// A shipped wallet follows [retry.Nearby]. The other questions are the load's own, and should not disturb what it measures.
// So a site's own node keeps those although it is late, if it advances and the shop has found none that is much further.
// It may be too starved even to advance, so a shop that is behind has few questions open at any far node.
// The site's link is then full. Answers from afar would take it from that node's stream, and the node would stay stale for good.
func (l *Load) whomToAsk(p *purchase, now time.Duration) (_ *node, whileStale bool) {
	if w := p.pursuit; w != nil && w.staysNearby(p.shop.home, now) || w == nil && p.shop.dependsOnLateHome() {
		return choose([][]*node{{p.shop.home}}, (*node).hasRoom), true
	}
	behind := p.pursuit == nil && p.shop.behind()
	hasRoom := func(n *node) bool {
		return n.hasRoom() && !(behind && n.elsewhere && n.questions.Load() >= mostFarQuestions)
	}
	// Read nodes and validators take turns, in case either kind cannot say.
	source := choose(p.shop.sources, func(n *node) bool { return hasRoom(n) && n.streaming() })
	if source == nil || p.asks%2 == 1 {
		source = cmp.Or(choose(l.lanesFrom[p.Entry], func(n *node) bool { return hasRoom(n) && n.usable() }), source)
	}
	return source, false
}

func (s *shop) dependsOnLateHome() bool {
	shown := s.latestShown.Load()
	if shown == nil {
		return false
	}
	own := s.home.latestShown.Load()
	return own != nil && time.Since(own.at) < stayingAfter && (own.event.Stale || s.behind()) &&
		shown.event.Position.Seq < own.event.Position.Seq+muchFurther
}

// nextVerdict returns when the next verdict on a purchase is due, and the last slot to ask about.
// A send without an acceptance has none, and only the expiry rules it out.
func (l *Load) nextVerdict(p *purchase, expiry time.Duration) (lastSlot chain.Slot, due time.Duration) {
	if p.heldBack() {
		return 0, expiry
	}
	due = expiry + abandonAfter
	for _, s := range p.sends {
		if s.state == sendAccepted && (lastSlot == 0 || s.lastSlot < lastSlot) {
			lastSlot = s.lastSlot
		} else if s.open() {
			due = expiry
		}
	}
	if lastSlot != 0 {
		due = l.whenChainReaches((lastSlot + 1).Start()) - chain.PartialInterval
	}
	if p.reached > 0 {
		// The shop has it, and will very likely see it become final.
		due += chain.SlotDuration
	}
	return lastSlot, due
}

func (l *Load) askPayment(n *node, question api.PaymentParams, reply func(*api.Payment, error)) {
	n.ask(question, func(exchange history.Exchange, answer *api.Payment, err error) {
		if err == nil {
			l.recordAnswer(exchange, question, answer)
		}
		reply(answer, err)
	})
}

func (l *Load) recordAnswer(exchange history.Exchange, question api.PaymentParams, answer *api.Payment) {
	l.history.Write(&history.Answer{Exchange: exchange, LastSlot: question.LastSlot, Reply: history.NewReply(answer)})
	if answer.State == api.StateFinal && answer.Receipt != nil {
		l.tally.final(answer.Receipt.Block, l.since(exchange.Answered))
	}
}
