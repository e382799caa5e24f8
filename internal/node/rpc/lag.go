package rpc

import (
	"cmp"
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A node's lag holds a send, and never decides it. A refusal that a later partial block might lift stands only
// once the node has all that was locked when the send arrived. A node that does not get so far in time says "behind".

const (
	// longestLag is how long a send waits for that. It leaves its lane time to answer, before the libraries take the node for dead.
	longestLag = time.Second
	// A held send looks at the chain at once, and then every lagPoll. Each look comes a lagPoll later for each lagCrowd that its source has waiting.
	// So junk costs the node little, and delays only its own source.
	lagPoll, slowestLagPoll = 10 * time.Millisecond, 300 * time.Millisecond
	lagCrowd                = 32
)

// restsOnState reports whether a refusal says "never" where a node may just have missed a receipt, a key, an issuer or a lane.
func restsOnState(refusal *api.Error) bool {
	switch code := refusal.Code; code {
	case api.CodeExpired:
		return refusal.Data.Scope != api.ScopePurchase // which takes the final block of its last slot
	case api.CodeOverflow, api.CodeNoSuchLane, api.CodeActUnauthorized:
		return true
	default:
		return code.Denial() != 0
	}
}

// judgeByState is judge, and also reports whether a later state, or a later version of the protocol, might lift the refusal.
func (c *call) judgeByState(payment *chain.Payment, q *question) (refusal *api.Error, doubtful bool) {
	network := c.server.Replica.Network()
	if refusal = c.judge(payment, q); refusal == nil {
		return nil, false
	}
	return refusal, restsOnState(refusal) || refusal.Code == api.CodeMalformed && needsLaterVersion(network, payment)
}

// holdForLag calls try whenever the chain has moved, until that has answered the send. It must once known is set: the node is
// then current, and has all that was locked when the hold began. If there is no room to wait, or no more time, giveUp answers.
func (c *call) holdForLag(try func(known bool) (answered bool), giveUp func()) {
	began := time.Now()
	crowded := c.detachIn(c.server.lagging, &c.caller.source.lagging, longestLag, func(ctx context.Context) *api.Error {
		var tried [2]uint64
		for least := time.Duration(0); ; least = lagPoll {
			crowds := time.Duration(c.caller.source.lagging.count.Load() / lagCrowd)
			if pause := min(least+crowds*lagPoll, slowestLagPoll); pause > 0 && !wait.For(ctx, pause) {
				giveUp()
				return nil
			}
			c.look() // This and the lag come first, so that the state which try reads is no older.
			c.held = time.Since(began)
			known := c.health.current() && (c.server.Lag == nil || c.held >= c.server.Lag())
			tips := c.server.Replica.Tips()
			if at := [2]uint64{tips.Shown.Seq, tips.Locked.Seq}; known || at != tried {
				if tried = at; try(known) {
					return nil
				}
			}
		}
	})
	if crowded != nil {
		giveUp()
	}
}

// judgeAgain answers a send that the node's state has refused.
func (c *call) judgeAgain(payment *chain.Payment, q question, refusal *api.Error) {
	c.holdForLag(func(known bool) bool {
		latest, doubtful := c.judgeByState(payment, &q)
		if doubtful && !known {
			return false
		}
		if latest != nil {
			c.fail(c.turnDown(payment, latest))
		}
		return true
	}, func() { c.fail(c.turnDown(payment, errNotCurrent(refusal))) })
}

// awaitReceipt answers a send that its lane has called expired, while the node may lack the purchase's receipt.
func (s *submission) awaitReceipt(refusal *api.Error) {
	giveUp := func() { s.relayRefusal(refusal) }
	if !s.server.running.join() { // This is the lane's goroutine, and the server may have stopped.
		giveUp()
		return
	}
	defer s.server.running.leave()
	s.holdForLag(func(known bool) bool {
		found, err := s.server.full.Payments.Payment(s.payment.ID, 0, false)
		if decided := found.State.Level() >= chain.Locked || found.State == api.StateExpired; err == nil && decided {
			q := cmp.Or(s.wait, &question{id: s.payment.ID, proof: s.proof, ignoreParents: true})
			if refusal := s.judge(s.payment, q); refusal != nil {
				s.fail(refusal)
			}
			return true
		}
		if s.executed = found.Receipt; known {
			giveUp()
		}
		return known
	}, giveUp)
}
