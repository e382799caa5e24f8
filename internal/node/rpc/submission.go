package rpc

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/eth"
	"kestrel/internal/node/transit"
)

// A connection with more than walletCalls in flight has a burst, whose answers show its client that the node is alive.
const walletCalls = 64

// A submission is a send on its way to its lane and back.
type submission struct {
	*call
	payment *chain.Payment
	// wait is what the client wants to know after the acceptance, if anything. proof says that it wants any receipt proven.
	wait  *question
	proof bool
	// executed is the purchase's provisional receipt, if it had one, and lookUpErr why that is unknown.
	executed  *api.Receipt
	lookUpErr error
	submitted api.AsOf
}

// start returns a refusal only if the payment has not been submitted.
func (s *submission) start() *api.Error {
	if s.wait != nil {
		if err := s.server.room.reserve(s.call); err != nil {
			return refuse(err)
		}
	}
	s.submitted = s.asOfHead()
	reply := transit.Reply(s.conclude)
	if s.isForwarded() && s.caller.inFlight.Load() <= walletCalls {
		reply = reply.Within(transit.WalletTimeout - s.held)
	}
	s.server.submit(s.payment, reply)
	return nil
}

func (s *submission) isForwarded() bool {
	return s.server.Forwards && (s.server.Role != api.RoleValidator || s.payment.Lane != s.health.Lane)
}

// conclude passes on the lane's answer.
func (s *submission) conclude(acceptance api.Acceptance, refusal *api.Error) {
	switch {
	case refusal != nil:
		s.refused(refusal)
	case s.wait != nil:
		s.server.room.enter(s.call, new(s.wait.accepted(acceptance)), lastAnswer{})
	default:
		s.accept(s.payment.ID, acceptance, s.submitted)
	}
}

func (s *submission) refused(refusal *api.Error) {
	if refusal.Code == api.CodeBadSignature {
		s.caller.probation.Offend()
	} else if s.payment.Scheme().Slow {
		s.caller.wasteCheck()
	}
	if s.wait != nil {
		s.server.room.release()
	}
	if !s.viewer.seesAll {
		refusal = eth.WithoutBalance(refusal)
	}
	if refusal.Code == api.CodeExpired && !s.health.current() && s.held == 0 {
		s.awaitReceipt(refusal)
	} else {
		s.relayRefusal(refusal)
	}
}

func (s *submission) relayRefusal(refusal *api.Error) {
	reworded := s.reword(refusal)
	if refusal.Data.Scope == "" {
		reworded = transit.Doubt(reworded)
	}
	s.failAt(reworded, s.submitted)
}

// reword adds what the node knows to the lane's refusal. A lane calls a purchase expired by its clock alone, though it may have been paid.
func (s *submission) reword(refusal *api.Error) *api.Error {
	switch {
	case refusal.Code == api.CodeExpired && s.lookUpErr != nil:
		return refuse(s.unreadable(s.lookUpErr))
	case refusal.Code == api.CodeExpired && s.executed != nil && s.health.current():
		return api.Unsettled("the purchase is too old to be sent again, and its receipt is not locked yet", retryHint)
	case s.executed != nil && (s.executed.Lane == s.payment.Lane || s.payment.Scheme().AnyLane) && isShortage(refusal):
		return transit.Doubt(refusal) // These very bytes may have executed, by way of another node.
	}
	return s.qualify(refusal)
}

// isShortage reports whether a send was refused before its lane had looked at it.
func isShortage(refusal *api.Error) bool {
	return refusal.Code == api.CodeCutOff || refusal.Code == api.CodeOverloaded
}
