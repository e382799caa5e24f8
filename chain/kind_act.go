package chain

import "fmt"

// An act travels as a payment. Only an issue, a redemption and a seizure move money.
var actKind = Kind{
	Name: "act", Guard: ByVersion,
	Leg: func(r *Receipt, i int) (Posting, bool) {
		leg, _ := r.Act.money()
		return leg, i == 0
	},
	Describe: func(r *Receipt) string {
		return fmt.Sprintf("%s, version %d of %q", r.Act.Kind(), r.Act.Version, r.Act.Change.Subject())
	},
}

// A seizure's evidence holds a payment of any kind, so the table of kinds cannot refer to this from the start.
func init() { actKind.Execute = executeAct }

var actScheme = Scheme{
	code: 3, maxSize: MaxActPaymentSize,
	appendBody: func(b []byte, p Payment) []byte { return AppendWrappedAct(b, p.Act, p.Expiry) },
	readBody:   readActBody,
	verify:     func(p Payment) bool { return p.Act.VerifyApprovals() == nil },
	signatures: func(p Payment) (Hash, []Approval) { return p.Act.Digest(), p.Act.Approvals },
	cost:       func(p Payment) int { return max(len(p.Act.Approvals), 1) },
}

var actEnclosure = Enclosure{
	Append: func(b []byte, r *Receipt) []byte { return AppendWrappedAct(b, r.Act, r.Expiry) },
	Read:   func(d *Decoder, chain Hash, r *Receipt) { r.Act, r.Purchase, r.ID = ReadWrappedAct(d, chain) },
	describes: func(chain Hash, r Receipt) bool {
		purchase, id := r.Act.terms(r.Expiry)
		return r.Act.Chain == chain && r.Transfer == nil && r.Purchase == purchase && r.ID == id
	},
}

func readActBody(d *Decoder, p *Payment) { p.Act, p.Purchase, p.ID = ReadWrappedAct(d, p.Chain) }

// executeAct lets an act take effect only if the accounts allow its money to move.
func executeAct(l Ledger, r *Receipt) (Outcome, Reason) {
	before := l.Governance().For(r.Act.Change.Subject(), l.Record)
	next, outcome, err := before.Execute(r.Act, l.Place())
	reason := ReasonFor(outcome, err)
	if outcome == Paid {
		if reason = barToIssuer(l, r.Act); reason == 0 {
			reason = postAct(l, r)
		}
		if reason != 0 {
			next, outcome = before.Decline(r.Act), Declined
		}
	}
	if outcome.Settles() {
		next.store(l, r.Act)
	}
	return outcome, reason
}

// money returns what the act asks to move, and its reference.
func (a *Act) money() (_ Posting, reference string) {
	switch change := a.Change.(type) {
	case *Issue:
		return Posting{To: change.To, Amount: change.Amount, Type: Issued}, change.Reference
	case *Redeem:
		return Posting{From: change.Issuer, Amount: change.Amount, Type: Redeemed}, change.Reference
	case *Seize:
		return Posting{From: change.Account, To: change.To, Amount: change.Amount}, change.Reference
	case caseChange:
		return Posting{From: change.about().Account, Type: Noted}, change.about().Reference
	}
	return Posting{Type: Noted}, ""
}

// Payment wraps the act for one lane. As for a purchase, the expiry is at most a minute away, and bounds
// this attempt. Nobody signs the wrapping: another expiry gives another id, but the same act.
func (a *Act) Payment(lane Validator, expiry Expiry) *Payment {
	p := &Payment{Chain: a.Chain, Lane: lane, Act: a}
	p.Purchase, p.ID = a.terms(expiry)
	return p
}

// terms returns the money that the act moves, as its receipt shows it, and the receipt's id.
func (a *Act) terms(expiry Expiry) (Purchase, ID) {
	leg, reference := a.money()
	p := Purchase{Payer: leg.From, Payee: leg.To, Amount: leg.Amount, Reference: reference, Expiry: expiry}
	ending := appendReference(nil, p.Reference)
	if seized := a.seizedPayment(); seized != nil {
		p.Refunds, p.Details = seized.Payment, seized.swap
		ending = p.appendEnding(nil)
	}
	// Hashing the terms too lets a client check a receipt without decoding the act.
	id := ID(TagActID.Sum(p.Payer[:], p.Payee[:], be.AppendUint32(be.AppendUint64(nil, uint64(p.Amount)), uint32(expiry)), ending, a.Append(nil)))
	be.PutUint32(id[:], uint32(expiry))
	copy(id[len(id)-len(idSuffix):], idSuffix)
	return p, id
}

// AppendWrappedAct appends an act with the expiry of its wrapping.
func AppendWrappedAct(b []byte, a *Act, expiry Expiry) []byte {
	return a.Append(be.AppendUint32(b, uint32(expiry)))
}

// ReadWrappedAct reads what AppendWrappedAct wrote.
func ReadWrappedAct(d *Decoder, chain Hash) (*Act, Purchase, ID) {
	before, expiry, a := len(d.rest), Expiry(d.Uint32()), new(Act)
	a.Read(d)
	d.Require(a.Chain == chain, "an act for another chain")
	d.Require(a.Kind() != "resume", "unknown kind of act") // No version of the protocol has it.
	d.Require(expiry != Never, "no such expiry")
	d.Require(len(chain)+2+before-len(d.rest) <= MaxActPaymentSize, "an oversized act")
	purchase, id := a.terms(expiry)
	return a, purchase, id
}

func (a *Act) appendMember(b []byte) []byte {
	if a == nil {
		return b
	}
	text, _ := a.MarshalJSON() // It holds only a name, a number and bytes.
	return append(append(b, `,"act":`...), text...)
}
