package load

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/history"
)

const (
	// A question waits at the node for its verdict, so that the verdict is timed when it
	// comes and not at the next poll. It waits briefly, in case that node is the wrong one.
	questionWait     = 250 * time.Millisecond
	questionPatience = 2 * questionWait
	mostQuestions    = 4096
)

// inquire asks for the verdict on a purchase that should have been final at its shop by now.
func (l *Load) inquire(p *purchase, now, expiry time.Duration) func() {
	if now < p.askAt {
		return nil
	}
	lastSlot, due := l.nextVerdict(p, expiry)
	if now < due || l.asking.Load() >= mostQuestions {
		return nil
	}
	// Read nodes and validators take turns, in case either kind cannot say.
	source, validator := choose(p.shop.sources, (*node).streaming), choose(l.lanesFrom[p.Entry], (*node).usable)
	if source == nil || validator != nil && p.asks%2 == 1 {
		source = validator
	}
	if source == nil {
		return nil
	}
	p.asks++
	p.askAt = now + 2*questionPatience
	l.asking.Add(1)
	question := api.PaymentParams{ID: p.id, LastSlot: lastSlot, Wait: chain.Final, TimeoutMS: int(questionWait.Milliseconds())}
	return func() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), questionPatience)
			defer cancel()
			answer, err := l.askPayment(ctx, source, question)
			l.asking.Add(-1)
			l.change(p, func(answered time.Duration) {
				p.askAt = now + questionWait/2
				if err == nil {
					p.learn(answer, lastSlot, answered, &l.tally)
				}
			})
		}()
	}
}

// nextVerdict returns when the next verdict on a purchase is due, and the last slot to ask about.
// A send without an acceptance has none, and only the expiry rules it out.
func (l *Load) nextVerdict(p *purchase, expiry time.Duration) (lastSlot chain.Slot, due time.Duration) {
	due = expiry + abandonAfter
	for _, s := range p.sends {
		if s.state == sendAccepted && (lastSlot == 0 || s.lastSlot < lastSlot) {
			lastSlot = s.lastSlot
		} else if s.open() {
			due = expiry
		}
	}
	if lastSlot != 0 {
		due = l.since((lastSlot + 1).Start()) - chain.PartialInterval
	}
	if p.reached > 0 {
		// The shop has it, and will very likely see it become final.
		due += chain.SlotDuration
	}
	return lastSlot, due
}

func (l *Load) askPayment(ctx context.Context, n *node, question api.PaymentParams) (*api.Payment, error) {
	var answer api.Payment
	exchange, err := n.call(ctx, api.MethodPayment, question, &answer)
	if err == nil {
		l.history.Write(&history.Answer{Exchange: exchange, LastSlot: question.LastSlot, Reply: history.NewReply(&answer)})
	}
	return &answer, err
}
