package sim

import (
	"time"
)

const (
	// These are the bytes of a wallet's question, and of an answer with a receipt. A final proof, compressed, adds proofBytes and a vote for each signer.
	questionBytes, receiptAnswerBytes, proofBytes = 200, 650, 800
	// A lane that has accepted a payment usually has its receipt after receiptAfter, and its final proof after finalAfter.
	receiptAfter, finalAfter = 100 * ms, 350 * ms
)

// fetchesProof reports whether the purchase's wallet asks for its own receipt, as the Go client does. The others take their shop's word.
func (p *purchase) fetchesProof() bool { return p.index%100 < p.wallet.run.GoClientPercent }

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
