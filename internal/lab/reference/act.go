package reference

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"kestrel/chain"
)

func (l *Ledger) legOf(act *chain.Act) Leg {
	switch c := act.Change.(type) {
	case *chain.Issue:
		return Leg{c.Amount, Outside, l.number(c.To)}
	case *chain.Redeem:
		return Leg{c.Amount, l.number(c.Issuer), Outside}
	case *chain.Seize:
		return Leg{c.Amount, l.number(c.Account), l.number(c.To)}
	}
	return Leg{0, Outside, Outside}
}

// decideAct leaves an act void unless it is in time, in its turn and authorized. It then uses its version, even if it is declined.
func (l *Ledger) decideAct(p *chain.Payment, at Context, e *Effect) {
	act := p.Act
	g, inTime := l.Governance, at.Slot.Start().Before(act.Deadline.Time())
	if c, onCase := chain.CaseOf(act.Change); onCase && inTime {
		l.decideCase(p, c, at, e)
		return
	}
	tooNew := act.Kind() == "compliance" && !at.Protocol.Rules().Freezes || act.Kind() == "unit" && !at.Protocol.Rules().Units ||
		act.Kind() == "records" && !at.Protocol.Rules().SettableRecordLimit
	if !inTime || tooNew || act.Version != versionOf(g, act.Change.Subject()) || !authorized(g, act) {
		return
	}
	next := withVersionUsed(g, act, true)
	obstacle, known := change(next, act)
	if !known {
		if next = at.Enact(act, g, next); next == nil {
			obstacle = chain.NotAllowed
		}
	}
	if e.conclude(cmp.Or(obstacle, l.issuersObstacle(act, at.Slot), l.obstacle(e, at.Seq))); e.Outcome == chain.Declined {
		next = withVersionUsed(g, act, false)
	}
	e.rest.governance = next
}

// issuersObstacle returns why the account of its one signer stops an issue or a redemption, or zero.
func (l *Ledger) issuersObstacle(act *chain.Act, slot chain.Slot) chain.Reason {
	if act.Kind() != "issue" && act.Kind() != "redeem" {
		return 0
	}
	ring := l.keyring(act.Approvals[0].Key.Address(), slot)
	if first := ring.key(ring.account); first == nil || !first.isOwner() || ring.Stopped {
		return chain.NotAllowed
	}
	if l.Flags(l.number(ring.account))&frozenPaying != 0 {
		return chain.PayerFrozen
	}
	return 0
}

func versionOf(g *chain.Governance, subject string) uint64 {
	for _, row := range g.Versions {
		if row.Subject == subject {
			return row.Version
		}
	}
	return 0
}

func withVersionUsed(g *chain.Governance, act *chain.Act, tookEffect bool) *chain.Governance {
	next, used := *g, chain.SubjectVersion{Subject: act.Change.Subject(), Version: act.Version + 1, Last: act.Digest(), TookEffect: tookEffect}
	next.Issuers = slices.Clone(g.Issuers)
	next.Versions = append(slices.DeleteFunc(slices.Clone(g.Versions), func(v chain.SubjectVersion) bool { return v.Subject == used.Subject }), used)
	slices.SortFunc(next.Versions, func(a, b chain.SubjectVersion) int { return strings.Compare(a.Subject, b.Subject) })
	return &next
}

// issuer returns an issuer's row, or nil.
func issuer(g *chain.Governance, address chain.Address) *chain.Issuer {
	if i := slices.IndexFunc(g.Issuers, func(row chain.Issuer) bool { return row.Address == address }); i >= 0 {
		return &g.Issuers[i]
	}
	return nil
}

func authorized(g *chain.Governance, act *chain.Act) bool {
	signers := map[chain.Address]bool{}
	for _, approval := range act.Approvals {
		signers[approval.Key.Address()] = true
	}
	if len(signers) < len(act.Approvals) || act.VerifyApprovals() != nil {
		return false
	}
	alone := func(address chain.Address) bool {
		return issuer(g, address) != nil && len(signers) == 1 && signers[address]
	}
	keys, needed := g.Operators, 2*len(g.Operators)/3+1
	switch c := act.Change.(type) {
	case *chain.Freeze, *chain.Unfreeze:
		keys, needed = g.Compliance, 1
	case *chain.Seize:
		keys, needed = g.Compliance, 2
	case *chain.Issue:
		return alone(c.Issuer)
	case *chain.Redeem:
		return alone(c.Issuer)
	}
	for _, key := range keys {
		delete(signers, key.Address())
	}
	return len(signers) == 0 && len(act.Approvals) >= needed
}

// change makes an act's change in a copy of the state, or returns why it cannot.
func change(g *chain.Governance, act *chain.Act) (obstacle chain.Reason, known bool) {
	switch c := act.Change.(type) {
	case *chain.Issue:
		row := issuer(g, c.Issuer)
		if row.Outstanding, g.Supply = row.Outstanding+c.Amount, g.Supply+c.Amount; row.Outstanding > row.Cap || g.Supply < c.Amount {
			return chain.OverCap, true
		}
	case *chain.Redeem:
		row := issuer(g, c.Issuer)
		if c.Amount > row.Outstanding {
			return chain.OverOutstanding, true
		}
		row.Outstanding, g.Supply = row.Outstanding-c.Amount, g.Supply-c.Amount
	case *chain.SetCap:
		if issuer(g, c.Issuer) == nil {
			g.Issuers = append(g.Issuers, chain.Issuer{Address: c.Issuer})
			slices.SortFunc(g.Issuers, func(a, b chain.Issuer) int { return bytes.Compare(a.Address[:], b.Address[:]) })
		}
		issuer(g, c.Issuer).Cap = c.Cap
	case *chain.SetCompliance:
		g.Compliance = c.Keys
	case *chain.SetUnit:
		g.Unit = c.Unit
	case *chain.SetRecordLimit:
		g.RecordLimit = c.Limit
	case *chain.SetReserve:
		g.Reserve, g.FreeAccountsPerDay = c.Reserve, c.FreeAccountsPerDay
	default:
		return 0, false
	}
	return 0, true
}
