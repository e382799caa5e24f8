package check

import (
	"cmp"
	"slices"
	"sort"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// decision is the governance state from one partial block on.
type decision struct {
	since uint64
	wire.Governance
}

func (m *model) governance() wire.Governance { return m.decisions[len(m.decisions)-1].Governance }

func (m *model) governanceAt(seq uint64) wire.Governance {
	return m.decisions[sort.Search(len(m.decisions), func(i int) bool { return m.decisions[i].since > seq })-1].Governance
}

func (m *model) unit() uint64 { return max(m.governance().Unit, 1) }

// odd gives the reason why an amount or a part of it is no multiple of the unit, if one is not.
func (m *model) odd(amount uint64, parts ...wire.Part) string {
	if !inUnits(m.unit(), amount, parts) {
		return "odd_amount"
	}
	return ""
}

func inUnits(unit, amount uint64, parts []wire.Part) bool {
	return amount%unit == 0 && !slices.ContainsFunc(parts, func(p wire.Part) bool { return p.Amount%unit != 0 })
}

// executeAct gives a wrapped act's outcome in the partial block with that header.
func (m *model) executeAct(r wire.Receipt, a wire.Act, h wire.Header) wire.Receipt {
	g := m.governance()
	_, used := m.settled[r.ID]
	switch {
	case !allows(r.Expiry, h.Slot):
		r.Outcome = "void"
	case used:
		r.Outcome = "duplicate"
	case a.Version != m.nextVersion(a) || h.Slot >= 2*a.Deadline || !g.Authorizes(a):
		r.Outcome = "void"
	default:
		g.Issuers, g.Versions = slices.Clone(g.Issuers), slices.Clone(g.Versions)
		r.Outcome = "declined"
		if r.Reason = m.enact(&g, r, a, h); r.Reason == "" {
			r.Outcome = "paid"
		}
		m.useVersion(g, a, r)
		m.settled[r.ID] = r
		m.used.Add(r)
	}
	return r
}

func (m *model) nextVersion(a wire.Act) uint64 {
	if a.OnCase() {
		return m.caseActs[a.Account]
	}
	return m.governance().Next(a.Subject())
}

func (m *model) useVersion(g wire.Governance, a wire.Act, r wire.Receipt) {
	if a.OnCase() {
		m.caseActs[a.Account] = a.Version + 1
		m.recordCases(a, r.Outcome == "paid")
		return
	}
	g.Versions = slices.DeleteFunc(g.Versions, func(v wire.Version) bool { return v.Subject == a.Subject() })
	g.Versions = append(g.Versions, wire.Version{Subject: a.Subject(), Version: a.Version + 1, Last: a.Digest, TookEffect: r.Outcome == "paid"})
	slices.SortFunc(g.Versions, func(a, b wire.Version) int { return cmp.Compare(a.Subject, b.Subject) })
	m.decisions = append(m.decisions, decision{r.Seq, g})
}

// stopsIssuer gives the reason why an issuer's limits, keys or freeze stop its act, if they do.
func (m *model) stopsIssuer(issuer wire.Issuer, a wire.Act, seq, now uint64) string {
	switch ring := m.keyring(a.Issuer, seq, now); {
	case a.Kind == wire.Issue && issuer.Outstanding+a.Amount > issuer.Cap:
		return "over_cap"
	case a.Kind == wire.Redeem && a.Amount > issuer.Outstanding:
		return "over_outstanding"
	case ring.stopped || !ring.keys[a.Issuer].isOwner():
		return "not_allowed"
	}
	return m.frozen(a.Issuer, "")
}

// enact makes an authorised act's change, or gives the reason why the act is declined.
func (m *model) enact(g *wire.Governance, r wire.Receipt, a wire.Act, h wire.Header) string {
	at, known := slices.BinarySearchFunc(g.Issuers, a.Issuer, func(i wire.Issuer, address wire.Bytes) int { return cmp.Compare(i.Address, address) })
	if a.Kind == wire.Issue || a.Kind == wire.Redeem {
		if reason := m.stopsIssuer(g.Issuers[at], a, r.Seq, h.Slot/2); reason != "" {
			return reason
		}
	}
	switch a.Kind {
	case wire.Issue:
		if reason := cmp.Or(m.frozen("", a.Payee), m.odd(a.Amount), m.cannotReceive(a.Payee, a.Amount, r.Seq)); reason != "" {
			return reason
		}
		g.Issuers[at].Outstanding += a.Amount
		g.Supply += a.Amount
		m.credit(a.Payee, a.Amount, r.Seq)
	case wire.Redeem:
		funds := m.balanceAt(a.Issuer, r.Seq)
		if reason := m.cannotPay(a.Issuer, a.Amount, r.Seq); reason != "" {
			return reason
		}
		g.Issuers[at].Outstanding -= a.Amount
		g.Supply -= a.Amount
		m.balances[a.Issuer] = append(m.balances[a.Issuer], balance{r.Seq, funds - a.Amount})
	case wire.Cap:
		if !known {
			g.Issuers = slices.Insert(g.Issuers, at, wire.Issuer{Address: a.Issuer})
		}
		g.Issuers[at].Cap = a.Amount
	case wire.Compliance:
		g.Compliance = a.Officers
	case wire.Freeze, wire.Unfreeze, wire.Seize:
		return m.enactCase(a, r.Seq)
	case wire.Unit:
		g.Unit = a.Amount
	case wire.Reserve:
		g.Reserve, g.FreePerDay = a.Amount, a.FreePerDay
	case wire.Validators:
		epoch := wire.EpochOfTerm(h.Term)
		if a.Epoch != epoch+1 || uint64(len(m.network.Later)) != epoch {
			return "not_allowed"
		}
		committee := slices.Clone(m.network.Committee(epoch))
		for seat, key := range a.Keys {
			committee[seat] = key
		}
		m.network.Later = append(m.network.Later, committee)
	}
	return ""
}

// epochs checks that a header is of the epoch that the acts before its block have led to.
func (c *checker) epochs(line int, h wire.Header) {
	parent := c.headers[len(c.headers)-1]
	if parent.Closes && len(c.baseSlots) < len(c.network.Later) {
		c.baseSlots = append(c.baseSlots, parent.Slot)
		c.Counts["changes of the validators"]++
	}
	if epoch := wire.EpochOfTerm(h.Term); epoch != uint64(len(c.baseSlots)) {
		c.wrong("1 an epoch begins after the block of its act", line, "seq %d is of epoch %d", h.Seq, epoch)
	}
}

// outlivesItsKey says whether a sub-block was signed for an epoch to come, or by a retired key for too late a slot.
func (m *model) outlivesItsKey(s wire.SubBlock) bool {
	const grace = 4
	epoch := s.Mark.Epoch >> 32
	for later := epoch; later < uint64(len(m.baseSlots)); later++ {
		if m.network.Committee(later + 1)[s.Lane] != m.network.Committee(epoch)[s.Lane] {
			return s.LastSlot > m.baseSlots[later]+grace
		}
	}
	return epoch > uint64(len(m.baseSlots))
}

func (c *checker) governanceAnswer(line int, r *wire.Result) {
	c.Counts["governance states compared"]++
	if !c.has(r.AsOf) || r.Governance == nil || r.Governance.Hash() != c.governanceAt(r.AsOf.Seq).Hash() {
		c.wrong("4 the supply and the issuers are the model's", line, "%+v as of %d", r.Governance, r.AsOf.Seq)
	}
}

// trueOfAct says whether a refusal gives a reason that only acts can get, and is right to.
func (c *checker) trueOfAct(e record.Entry, a wire.Act) bool {
	switch e.Error.Data.Reason {
	case "act_version_used": // It is for ever, so the end of the chain must bear it out.
		return c.nextVersion(a) > a.Version
	case "act_too_early", "act_not_allowed": // These speak only of the state at one node and moment.
		return true
	case "unsettled":
		return c.hasRival(e, a) || (a.Kind == wire.Issue || a.Kind == wire.Redeem) && c.limitsJustChanged(e)
	case "act_unauthorized": // The node may not have seen the issuer's first cap yet.
		return !c.governanceAt(c.finalBy(e.Start - staleMS)).Authorizes(a)
	}
	return false
}

// hasRival says whether a send that may have executed before the answer could stand in the act's way. That is one
// which uses its version, as the act itself does in another wrapping, or which changes the validators that it would change.
func (c *checker) hasRival(e record.Entry, a wire.Act) bool {
	return slices.ContainsFunc(c.entries, func(other record.Entry) bool {
		if other.Kind != "send" || other.Invalid || other.Start > e.End || other.Error != nil && other.Error.Data.Refused {
			return false
		}
		rival := wire.Decode(other.Params.Payment).Decision
		return rival != nil && rival.Subject() == a.Subject() && (rival.Version == a.Version || a.Kind == wire.Validators && rival.Version+1 == a.Version)
	})
}

// limitsJustChanged says whether an issuer's cap or outstanding money may have been other in the node's locked state than in its latest.
func (c *checker) limitsJustChanged(e record.Entry) bool {
	locked, latest := c.finalBy(e.Start-staleMS), c.finalBy(e.End+slotMS) // A validator goes by its log, which can be ahead of as_of.
	return !slices.Equal(c.governanceAt(locked).Issuers, c.governanceAt(latest).Issuers)
}

// finalBy is the latest seq whose slot had ended by then.
func (m *model) finalBy(at int64) uint64 {
	return uint64(sort.Search(len(m.headers)-1, func(i int) bool { return int64(m.headers[i+1].Slot+1)*slotMS > at }))
}
