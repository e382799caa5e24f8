package rpc

import (
	"cmp"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
	"kestrel/internal/state/replica"
)

// signaturesPerSend is about how many Ed25519 checks cost a validator as much as all else that it does for a send.
const signaturesPerSend = 4

func (c *call) send(p *api.SendParams) *api.Error {
	payment, refusal := c.server.decodePayment(p.Payment)
	if refusal != nil {
		return refusal
	}
	return c.turnDown(payment, c.offer(payment, p))
}

// turnDown notes the refusal of a payment that has not been submitted, and returns what to answer. It passes nil on.
func (c *call) turnDown(payment *chain.Payment, refusal *api.Error) *api.Error {
	if refusal == nil {
		return nil
	}
	if c.server.SendLog.Note(payment, c.server.SendLog.Now(), refusal); c.server.sends.IsOpen(payment) {
		return transit.Doubt(refusal)
	}
	return refusal
}

// offer returns a refusal only if the payment has been neither submitted nor held.
func (c *call) offer(payment *chain.Payment, p *api.SendParams) *api.Error {
	if refusal := c.shed(payment); refusal != nil && !c.server.full.Payments.MayBeSettled(payment.ID) {
		return refusal
	}
	q := question{id: payment.ID, level: p.Wait, proof: p.Proof, timeoutMS: p.TimeoutMS, ignoreParents: true}
	if refusal := c.chargeForSend(&q); refusal != nil {
		return refusal
	}
	if payment.Act != nil {
		c.charge(actCost)
	} else if more := payment.Signatures() / signaturesPerSend; more > 0 {
		c.charge(more)
	}
	refusal, doubtful := c.judgeByState(payment, &q)
	if doubtful {
		c.judgeAgain(payment, q, refusal)
		return nil
	}
	return refusal
}

// judge answers or submits a payment, or refuses it by the node's present state.
func (c *call) judge(payment *chain.Payment, q *question) *api.Error {
	// The look-up comes before any check: a purchase that has executed gets its receipt, whatever has changed since.
	known, err := c.server.full.Payments.Payment(payment.ID, 0, false)
	if errors.Is(err, replica.ErrOfParent) { // Unlike an id, a payment names its chain.
		known.State, err = api.StateExpired, nil
	}
	settled := err == nil && known.State.Level() >= chain.Locked
	// If history cannot say, the lane still can, until the purchase expires: the ledger never lets one execute twice.
	// A transfer never expires, and its nonce decides.
	if err != nil && payment.Kind().Expires() && !c.server.alive(payment.ID) {
		return refuse(c.unreadable(err))
	}
	if !settled {
		if refusal := c.checkPayment(payment); refusal != nil {
			return refusal
		}
	}
	if payment.Act != nil {
		// The lane checks this too, but does not say whose signature is bad.
		if err := payment.Act.VerifyApprovals(); err != nil {
			c.caller.probation.Offend()
			return api.Refusef(api.CodeBadSignature, "%v", err)
		}
	}
	if settled || c.caller.probation.Applies() && !c.verifiesFirst(payment) {
		if refusal := c.verifyOnce(payment); refusal != nil {
			return refusal
		}
	}
	switch {
	case settled:
		q.known = new(known)
		return c.ask(*q)
	case err == nil && known.State == api.StateExpired:
		refusal := api.Errorf(api.CodeExpired, "the purchase expired without executing, and never will")
		refusal.Data.Scope = api.ScopePurchase
		return refusal
	}
	s := &submission{call: c, payment: payment, proof: q.proof, lookUpErr: err, executed: known.Receipt}
	if q.level != 0 {
		s.wait = new(*q)
	}
	return s.start()
}

// verifyOnce checks the signature of the call's payment, unless that has been done.
func (c *call) verifyOnce(payment *chain.Payment) (refusal *api.Error) {
	if !c.verified {
		refusal = c.caller.verify(payment)
		c.verified = refusal == nil
	}
	return refusal
}

// chargeForSend is chargeFor, but a send that has expired pays as the question that it is, and only while its connection has time for one.
// A gateway that has fallen behind could otherwise get rid of those more slowly than new ones expire, and never catch up.
func (c *call) chargeForSend(q *question) *api.Error {
	if !c.server.hasExpired(q.id) {
		c.chargeFor(q)
		return nil
	}
	if c.overdue {
		return errOverdue()
	}
	source, cost := c.caller.source, historyCost
	if q.proof {
		cost += proofCost
	}
	if _, afforded := source.questions.Take(c.cost(cost)); !afforded {
		return refuse(source.rateLimited(source.questions.Delay()))
	}
	return nil
}

func errOverdue() *api.Error {
	return api.Refusef(api.CodeOverloaded, "this connection's sends come faster than the node can take them").After(standingQueue)
}

// shed spares an overloaded node the look-up. A payment of a slow scheme goes on, since its refusal counts against its source.
func (c *call) shed(payment *chain.Payment) *api.Error {
	if payment.Scheme().Slow {
		return nil
	}
	// The lane speaks first, because it knows how long to wait, and whether another lane is worth trying.
	if c.server.Shed != nil {
		if refusal := c.server.Shed(payment); refusal != nil {
			return refusal
		}
	}
	if c.overdue {
		return errOverdue()
	}
	return nil
}

// submit is Node.Submit for a client's payment.
func (s *server) submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	s.Node.Submit(payment, s.remember(payment, reply))
}

// remember notes a client's send as it is passed on, and returns the reply to pass it on with.
func (s *server) remember(payment *chain.Payment, reply transit.Reply) transit.Reply {
	return s.SendLog.Watch(payment, false, s.sends.Begin(payment, reply))
}

// refuse adds to an error the promise that the send will not take effect.
func refuse(err *api.Error) *api.Error {
	err.Data.Scope = api.ScopeSend
	return err
}

func (s *server) decodePayment(encoded []byte) (*chain.Payment, *api.Error) {
	if limit := chain.SizeLimit(encoded); len(encoded) > limit {
		return nil, api.Refusef(api.CodeOversized, "a payment must be at most %d bytes", limit)
	}
	payment, err := chain.Decode[chain.Payment](encoded)
	if err != nil {
		return nil, api.Refusef(api.CodeMalformed, "the payment is %v", err)
	}
	return payment, checkChain(s.network, payment)
}

// checkPayment refuses what cannot execute as the chain stands.
func (c *call) checkPayment(payment *chain.Payment) *api.Error {
	if refusal := cmp.Or(c.refuseUnstatedSender(), c.server.refuseInRetiredVersion(payment)); refusal != nil {
		return refusal
	}
	if refusal := checkInEpoch(c.server.Replica.Network(), payment); refusal != nil {
		return refusal
	}
	if err := payment.CheckEvidence(); err != nil { // The lane checks it again with the signature, but cannot say what is wrong.
		return api.Refusef(api.CodeMalformed, "%v", err)
	}
	if refusal := c.checkAuthority(payment); refusal != nil {
		return refusal
	}
	// The genesis's money is never redeemed, so ordinary amounts need no look at the state.
	// A lane looks at it anyway for a payment that needs a nonce or a version.
	if payment.Amount <= c.server.network.Supply || payment.Kind().Guard != chain.ByID {
		return nil
	}
	exceeds := func(level chain.Level) bool {
		state, _ := c.server.full.Governance(level)
		return payment.Amount > state.Ceiling()
	}
	if !exceeds(chain.Provisional) {
		return nil
	}
	refusal := api.Refusef(api.CodeOverflow, "the amount is more than all the money that exists or may be issued")
	if !exceeds(chain.Locked) {
		return api.Unsettled(refusal.Message, retryHint)
	}
	return refusal
}

// qualify keeps a stale node from saying "never" where it may just have missed a receipt, a key, an issuer or a lane.
func (c *call) qualify(refusal *api.Error) *api.Error {
	if !c.health.current() && restsOnState(refusal) {
		return errNotCurrent(refusal)
	}
	return refusal
}

func errNotCurrent(doubted *api.Error) *api.Error {
	return api.Refusef(api.CodeBehind, "this node is not current, so it cannot say whether this holds: %v", doubted)
}

func needsLaterVersion(network *chain.Network, payment *chain.Payment) bool {
	return payment.Admissible(network.Protocol) != nil && payment.Admissible(chain.LatestProtocol) == nil
}

// CheckVersion keeps money from moving under rules with known faults: see Config.OldestProtocol. Every lane asks it.
// The node may also just be replaying an old part of the chain.
func CheckVersion(present, oldest chain.Protocol, payment *chain.Payment) *api.Error {
	if present < oldest && !payment.ChangesValidators() {
		return api.Refusef(api.CodeBehind, "as far as this node knows, the chain runs version %d of the protocol, and this build takes payments only from version %d on: the operators must switch", present, oldest)
	}
	return nil
}

// refuseInRetiredVersion does not leave that to the lane, which may run an earlier release.
func (s *server) refuseInRetiredVersion(payment *chain.Payment) *api.Error {
	return CheckVersion(s.Replica.Network().Protocol, s.OldestProtocol, payment)
}

func checkChain(network *chain.Network, payment *chain.Payment) *api.Error {
	if payment.Chain != network.ID {
		return api.Refusef(api.CodeWrongChain, "this node serves chain %s", network.ID)
	}
	return nil
}

// CheckForwarded refuses another node's payment if Node.Submit must not be given it.
// That node may know of a later epoch, so what a later epoch may allow is not refused for good.
func CheckForwarded(network *chain.Network, payment *chain.Payment) *api.Error {
	refusal := checkInEpoch(network, payment)
	if refusal == nil || refusal.Code == api.CodeWrongChain {
		return refusal
	}
	if needsLaterVersion(network, payment) || refusal.Code == api.CodeNoSuchLane {
		return api.Refusef(api.CodeCutOff, "a node on the way to lane %d is in an earlier epoch; sign for another lane", payment.Lane)
	}
	return refusal
}

// checkInEpoch refuses a payment that Node.Submit must not be given.
func checkInEpoch(network *chain.Network, payment *chain.Payment) *api.Error {
	if refusal := checkChain(network, payment); refusal != nil {
		return refusal
	}
	switch {
	case int(payment.Lane) < network.Size() && !network.Has(payment.Lane):
		return api.Refusef(api.CodeCutOff, "lane %d's validator has been removed; sign for another lane", payment.Lane)
	case !network.Has(payment.Lane):
		return api.Refusef(api.CodeNoSuchLane, "the lanes are 0 to %d", network.Size()-1)
	}
	if payment.Act != nil {
		switch payment.Act.Change.(type) {
		case *chain.End, *chain.Succeed, *chain.WaiveHandover: // A peer may be unable to decode these, and would ban whoever forwards one.
			return api.Refusef(api.CodeActNotAllowed, "an act of the kind %q never enters a block", payment.Act.Kind())
		}
	}
	switch err := payment.Admissible(network.Protocol); {
	case err == nil:
		return nil
	case errors.Is(err, chain.ErrZeroAmount):
		return api.Refusef(api.CodeZeroAmount, "%v", err)
	case errors.Is(err, chain.ErrZeroPayee):
		return api.Refusef(api.CodeZeroPayee, "%v", err)
	default:
		return api.Refusef(api.CodeMalformed, "%v", err)
	}
}
