package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

type accountKey struct {
	wire.Grant
	spent, since uint64
	isRoot       bool
	listed       uint64 // how many changes came before the one that listed it
}

func (k accountKey) isOwner() bool {
	return k.Rights == wire.MayAll && k.Expires|k.MaxPayment|k.Budget == 0 && k.Payees == nil
}

func (k accountKey) bars(payee wire.Bytes) bool {
	return k.Payees != nil && !slices.Contains(k.Payees, payee)
}

// exceededBy says whether a grant, if it is one, allows something that the key's does not.
func (k accountKey) exceededBy(g wire.Grant) bool {
	beyond := func(limit, own uint64) bool { return own != 0 && (limit == 0 || limit > own) }
	return g.Rights != 0 && (g.Rights&^k.Rights != 0 || beyond(g.Expires, k.Expires) || beyond(g.MaxPayment, k.MaxPayment) ||
		k.Payees != nil && g.Payees == nil || slices.ContainsFunc(g.Payees, k.bars))
}

func (k accountKey) at(now uint64) accountKey {
	start := k.since
	if date := time.Unix(int64(now), 0).UTC(); k.Period == math.MaxUint32 {
		start = now - now%86_400 - uint64(date.Day()-1)*86_400
	} else if k.Period > 0 {
		start = now - (now-k.since)%k.Period
	}
	if start > k.since {
		k.spent, k.since = 0, start
	}
	return k
}

// A pending change takes effect when it is due, unless that is zero.
type pending struct {
	wire.KeyChange
	due uint64
}

// A keyring is an account's, as a payment in the partial block seq left it.
type keyring struct {
	seq, version, changes  uint64
	halted                 uint64 // the seconds without a block, which its times leave out
	keys                   map[wire.Bytes]accountKey
	guardian               wire.KeyChange
	stopped                bool
	recovery, nextGuardian pending
	// origins is keyed by a key's address, or by a guardian's encoding.
	origins map[wire.Bytes]lineage
}

func onlyKey(address wire.Bytes) map[wire.Bytes]accountKey {
	return map[wire.Bytes]accountKey{address: {Grant: wire.Grant{Rights: wire.MayAll}, isRoot: true}}
}

// keyring returns a copy as of a partial block, with all that is due carried out.
func (m *model) keyring(account wire.Bytes, seq, now uint64) keyring {
	ring, past := keyring{keys: onlyKey(account)}, m.keyrings[account]
	if n := sort.Search(len(past), func(i int) bool { return past[i].seq > seq }); n > 0 {
		ring = past[n-1]
	}
	ring.keys, ring.seq, ring.halted = maps.Clone(ring.keys), seq, amountAt(m.halted, seq)
	if due := ring.nextGuardian.due; due != 0 && due+ring.halted <= now {
		ring = keyring{seq: seq, version: ring.version, changes: ring.changes, halted: ring.halted, keys: ring.keys, origins: ring.origins, guardian: ring.nextGuardian.KeyChange}
	}
	if due := ring.recovery.due; due != 0 && due+ring.halted <= now {
		ring.keys, ring.stopped, ring.recovery = onlyKey(ring.recovery.Key), false, pending{}
	}
	for address, key := range ring.keys {
		ring.keys[address] = key.at(now)
	}
	return ring
}

// countHalt begins a partial block, given the second of the one before.
func (m *model) countHalt(previous uint64, h wire.Header) {
	if previous > 0 && h.Slot/2 > previous+1 {
		total := amountAt(m.halted, h.Seq) + h.Slot/2 - previous - 1
		m.halted = append(m.halted, balance{h.Seq, total})
		m.put(wire.Record{Key: haltsTable, Value: wire.Join(uint32(total))})
	}
}

// decideSigned is decideOnce for a purchase whose key may have no authority.
func (m *model) decideSigned(r wire.Receipt, legs []wire.Leg, slot uint64) (outcome, reason string) {
	now, address := slot/2, cmp.Or(r.Signer, r.Payer)
	ring, right := m.keyring(r.Payer, r.Seq, now), rightFor(r.Purchase)
	key, known := ring.keys[address]
	change, isChange := r.KeyChange()
	resigns := change.Code == wire.RevokeKey && change.Key == address
	if !known || key.Expires-1 < now || key.Rights&right == 0 && !resigns || ring.stopped && (right != wire.MayManage || !key.isOwner()) {
		return "void", ""
	}
	spending := m.spending(r, legs, slot)
	total := wire.Total(spending)
	if slices.ContainsFunc(spending, func(leg wire.Leg) bool { return leg.Amount > 0 && key.bars(leg.To) }) ||
		right == wire.MayCapture && total > 0 && key.Rights&wire.MayPay == 0 ||
		key.MaxPayment > 0 && total > key.MaxPayment || key.Budget > 0 && total > key.Budget-min(key.spent, key.Budget) {
		return "void", ""
	}
	if isChange {
		outcome, reason = m.changeKeys(r, key, now)
	} else {
		outcome, reason = m.decideOnce(r, legs, slot)
	}
	if outcome == "paid" && key.Budget > 0 && !resigns {
		key.spent += total
		m.recordKey(r.Payer, address, key)
		ring.keys[address], m.keyrings[r.Payer] = key, append(m.keyrings[r.Payer], ring)
	}
	return outcome, reason
}

func rightFor(p wire.Purchase) uint64 {
	switch change, isChange := p.KeyChange(); {
	case change.Code >= wire.StopAccount:
		return wire.MayGuard
	case isChange:
		return wire.MayManage
	case p.Details.Kind == "capture", p.Details.Kind == "release":
		return wire.MayCapture
	case p.Details.Kind == "payout":
		return wire.MayPayOut
	case p.Refunds != "":
		return wire.MayRefund
	}
	return wire.MayPay
}

func (m *model) spending(r wire.Receipt, legs []wire.Leg, slot uint64) (spent []wire.Leg) {
	switch r.Details.Kind {
	case "hold":
		for _, part := range r.Sale().Parts {
			spent = append(spent, wire.Leg{To: part.Payee, Amount: part.Amount})
		}
		return append(spent, wire.Leg{To: r.Payee, Amount: r.Sale().Price - wire.Total(spent)})
	case "capture":
		if h := m.holdFor(r, slot); h != nil {
			for _, leg := range legs[1:] {
				if due, hasPart := h.due(leg.To, wire.Total(legs)); !hasPart || r.Sale().Raises(leg.To) {
					leg.Amount -= min(leg.Amount, due)
					spent = append(spent, leg)
				}
			}
		}
		return spent
	}
	return legs
}

func (m *model) changeKeys(r wire.Receipt, signer accountKey, now uint64) (outcome, reason string) {
	change, _ := r.KeyChange()
	ring, by := m.keyring(r.Payee, r.Seq, now), cmp.Or(r.Signer, r.Payer)
	added := ring.originThrough(by)
	_, had := ring.keys[change.Key]
	allowed := !change.NamesVersion() || change.Version == ring.version || change.Code == wire.SetGuardian && change.Delay == 0 && change.Version == ring.guardian.Tag()+ring.nextGuardian.Tag()
	switch {
	case change.Code >= wire.StopAccount:
		allowed = allowed && ring.guardian.Guardian == r.Payer
	case change.Code >= wire.SetGuardian:
		allowed = allowed && signer.isOwner()
	default:
		allowed = allowed && ring.grant(change, signer, now) && (change.Code == wire.RevokeKey || len(added.sponsors) <= 97)
	}
	switch {
	case !allowed:
		return "void", ""
	case m.balances[r.Payee] == nil:
		return "declined", "insufficient_funds"
	}
	if ring.guard(change, now); change.Code == wire.RevokeKey && change.Key != by {
		ring.revokeDescendants(change.Key, by, now)
	}
	m.recordOrigins(r.Payee, &ring, change, added)
	ring.version, ring.changes = wire.NextVersion(ring.version, r.ID, change.Code == wire.AuthorizeKey && !had), ring.changes+1
	if m.recordKeyring(r.Payee, ring); change.Code == wire.AuthorizeKey {
		m.recordKey(r.Payee, change.Key, ring.keys[change.Key])
	}
	m.keyrings[r.Payee] = append(m.keyrings[r.Payee], ring)
	return "paid", ""
}

// grant authorizes or revokes a key, and says whether the signer may.
func (ring *keyring) grant(change wire.KeyChange, signer accountKey, now uint64) bool {
	old := ring.keys[change.Key]
	delete(ring.keys, change.Key)
	if ring.nextGuardian.due != 0 && old.isOwner() && !(accountKey{Grant: change.Grant}).isOwner() {
		ring.nextGuardian, ring.recovery = pending{}, pending{}
	}
	has := func(is func(accountKey) bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(ring.keys)), is)
	}
	most := 64
	if has(func(k accountKey) bool { return k.isRoot }) {
		most++
	}
	if key := (accountKey{Grant: change.Grant, since: now, listed: ring.changes}); change.Code == wire.AuthorizeKey {
		if len(ring.keys) == most {
			maps.DeleteFunc(ring.keys, func(_ wire.Bytes, k accountKey) bool { return k.Expires-1 < now })
		}
		if old.Budget > 0 && old.Period == key.Period {
			key.spent, key.since = old.spent, old.since
		}
		ring.keys[change.Key] = key
	}
	return !signer.exceededBy(old.Grant) && !signer.exceededBy(change.Grant) && has(accountKey.isOwner) && len(ring.keys) <= most
}

func (ring *keyring) guard(change wire.KeyChange, now uint64) {
	switch later := (pending{change, now - ring.halted + ring.guardian.Delay}); change.Code {
	case wire.SetGuardian:
		if next := ring.nextGuardian; next.due != 0 && next.Guardian == change.Guardian && next.Delay == change.Delay {
			later = next
		}
		if ring.recovery, ring.nextGuardian = (pending{}), later; !ring.stopped {
			ring.guardian, ring.nextGuardian = change, pending{}
		}
	case wire.CancelRecovery:
		ring.recovery = pending{}
	case wire.StopAccount:
		ring.stopped = true
	case wire.ResumeAccount:
		ring.stopped, ring.recovery = false, pending{}
	case wire.RecoverAccount:
		if ring.recovery.Key != change.Key {
			ring.recovery = later
		}
	}
}

func (c *checker) countKeys(p wire.Payment, r wire.Receipt) {
	if _, isChange := r.KeyChange(); isChange {
		c.Counts["executed: "+r.Details.Kind+" "+r.Outcome]++
	} else if r.Signer != "" {
		c.Counts["executed: by an added key "+r.Outcome]++
	}
	if _, allowed := r.Legs(); allowed && allows(r.Expiry, r.Time/slotMS) && c.keyrings[r.Payer] != nil && r.Outcome == "void" {
		c.voids[p.Encoded]++
	}
}

// trueOfKey says whether a denial held when its node answered. The node may have gained a partial block between its check and its answer.
func (c *checker) trueOfKey(e record.Entry, p wire.Payment) bool {
	asOf := e.Error.Data.AsOf
	if asOf.Seq == 0 || asOf.Seq >= uint64(len(c.headers)) || p.Signer == "" && c.keyrings[p.Payer] == nil {
		return false
	}
	return slices.ContainsFunc(c.headers[asOf.Seq-1:asOf.Seq+1], func(h wire.Header) bool {
		ring := c.keyring(p.Payer, h.Seq, h.Slot/2)
		key, known := ring.keys[cmp.Or(p.Signer, p.Payer)]
		holds, isDenial := map[string]bool{"key_unknown": !known, "account_stopped": ring.stopped, "over_budget": key.Budget > 0 && key.spent+p.Amount > key.Budget}[e.Error.Data.Reason]
		return holds || isDenial && c.headers[asOf.Seq].Hash != asOf.Hash // The record lacks branches that were revoked.
	})
}
