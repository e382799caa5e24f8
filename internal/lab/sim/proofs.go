package sim

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// These are the bytes of a wallet's question, and of an answer with a receipt. A final proof, compressed, adds proofBytes and a vote for each signer.
	questionBytes, receiptAnswerBytes, proofBytes = 200, 650, 800
	// A lane that has accepted a payment usually has its receipt after receiptAfter, and its final proof after finalAfter.
	receiptAfter, finalAfter = 100 * ms, 350 * ms
)

// fetchesProof reports whether the purchase's wallet asks for its own receipt, as the Go client does. The others take their shop's word.
func (p *purchase) fetchesProof() bool { return p.index%100 < p.wallet.run.GoClientPercent }

// awaitReceipt follows an accepted send at the read node of the wallet's site, if that takes it, and otherwise at the validator.
func (p *purchase) awaitReceipt(validator *line) {
	w, reader := p.wallet.w, p.shop.lines[0]
	answers := reader.to.follower != nil && reader.conn.passable() && reader.to.site == reader.from.site && validator.to.site != reader.from.site
	if p.askingNearby = answers && p.nearby.Takes(reader.to.asOf(), 0, w.now-p.sentAt, w.now); p.askingNearby {
		p.askNearby(validator, p.awaited)
	} else if p.fetchesProof() {
		validator.fetchProof()
	}
}

// askNearby stands for a question that that node holds. It crosses no link between sites.
func (p *purchase) askNearby(validator *line, send int) {
	w, reader := p.wallet.w, p.shop.lines[0]
	w.after(receiptAfter, func() {
		switch {
		case p.awaited != send, p.executedIn != nil && reader.to.locked.extends(p.executedIn):
		case reader.conn.passable() && p.nearby.Keeps(reader.to.asOf(), w.now):
			p.askNearby(validator, send)
		default:
			if p.nearby.Failed(); p.fetchesProof() {
				validator.fetchProof()
			}
			p.askingNearby = false
		}
	})
}

func (s *server) asOf() api.AsOf {
	return api.AsOf{Position: chain.Position{Seq: s.head.Seq}, Stale: !s.current(), Slow: s.slow()}
}

// fetchProof sends the bytes of a wallet's two questions and their answers. They load the links, and decide nothing.
func (l *line) fetchProof() {
	w, conn := l.from.w, l.conn
	ask := func(hold time.Duration, answer int, then func()) {
		conn.send(l.from, questionBytes, func() { w.after(hold, func() { conn.send(l.to.host, answer, then) }) })
	}
	ask(receiptAfter, receiptAnswerBytes, func() {
		ask(finalAfter-receiptAfter, receiptAnswerBytes+proofBytes+voteBytes*(w.size/2+1), func() {})
	})
}

// sizeOfAnswer returns the bytes of a validator's answer to a send. If the purchase is locked there, that has the whole receipt.
func (p *purchase) sizeOfAnswer(from *server) int {
	if p.executedIn != nil && from.locked.extends(p.executedIn) {
		return receiptAnswerBytes
	}
	return answerBytes
}
