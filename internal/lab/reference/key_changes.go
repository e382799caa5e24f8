package reference

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel/chain"
)

type keyChange struct {
	id       chain.ID
	kind     string
	by       chain.Address
	signer   chain.Address
	version  *uint64
	address  chain.Address
	granted  key
	guardian guardian
	keep     [][]byte
}

func readKeyChange(p *chain.Payment) *keyChange {
	c, details := &keyChange{kind: p.Details.Kind().Name, by: p.Payer, signer: cmp.Or(p.Signer, p.Payer), id: p.ID}, []byte(p.Details.Data())
	if c.kind != "revoke_key" && c.kind != "keep_only_keys" && len(details) > 0 {
		c.version, details = new(binary.BigEndian.Uint64(details)), details[8:]
	}
	switch c.kind {
	case "authorize_key":
		c.address, c.granted.payees = chain.Address(details), unpack(details[20:], &c.granted.Limits)
	case "revoke_key", "recover_account":
		c.address = chain.Address(details)
	case "set_guardian":
		c.guardian = guardian{chain.Address(details), binary.BigEndian.Uint32(details[20:])}
	case "keep_only_keys":
		c.guardian, c.keep = guardian{chain.Address(details), binary.BigEndian.Uint32(details[20:])}, slices.Collect(slices.Chunk(details[25:], 16))
	}
	return c
}

// possibleKeyChange reports whether some state could allow a change of keys.
func possibleKeyChange(p *chain.Payment) bool {
	var nobody chain.Address
	c := readKeyChange(p)
	if p.Amount != 0 || rightsByKind[c.kind] == mayManage && p.Payee != p.Payer {
		return false
	}
	switch g := c.granted.Limits; c.kind {
	case "authorize_key":
		budgetFits := g.Budget == 0 && g.Period == 0 || g.Budget > 0 && g.Rights&mayManage == 0
		return c.address != nobody && 0 < g.Rights && g.Rights <= mayAll && budgetFits && len(c.granted.payees) <= 16 && !slices.Contains(c.granted.payees, nobody)
	case "revoke_key", "recover_account":
		return c.address != nobody
	}
	return c.guardian == guardian{} || c.guardian.Account != nobody && c.guardian.Account != p.Payee && 0 < c.guardian.Delay && c.guardian.Delay <= 366*24*3600
}

// covers reports whether a key can do all that another can, which may be nil.
func (k *key) covers(other *key) bool {
	if other == nil {
		return true
	}
	beyond := len(k.payees) > 0 && len(other.payees) == 0 || slices.ContainsFunc(other.payees, func(a chain.Address) bool { return !k.mayPay(a) })
	// Less one, the zero that means no limit becomes the highest.
	own, theirs := k.Limits, other.Limits
	return !beyond && own.Rights|theirs.Rights == own.Rights && theirs.Expires-1 <= own.Expires-1 && theirs.MaxPayment-1 <= own.MaxPayment-1
}

// change completes the effect of a change to the keyring, and reports false if the signer may not make it.
func (r *keyring) change(c *keyChange, signer *key, rules chain.Rules, e *Effect) bool {
	allowed := c.version == nil || *c.version == r.Version || c.kind == "set_guardian" && c.guardian == guardian{} && r.mayRemove(*c.version, rules)
	addsKey := c.kind == "authorize_key" && r.key(c.address) == nil
	before := *r
	before.listed = slices.Clone(r.listed)
	switch {
	case c.kind == "authorize_key" || c.kind == "revoke_key":
		allowed = allowed && r.changeKey(c, signer, rules, e)
	case rightsByKind[c.kind] == mayGuard:
		allowed = allowed && c.by == r.Guardian.Account
	default:
		allowed = allowed && signer.isOwner()
	}
	if c.kind == "keep_only_keys" {
		r.keepOnly(c, rules)
	}
	if r.changeGuard(c, rules); allowed && rules.RevokesDescendants {
		allowed = r.changeOrigins(&before, c, rules, e)
	}
	if r.Version++; rules.ScattersKeyVersions {
		if !addsKey {
			r.Version += binary.BigEndian.Uint64(c.id[4:12])
		}
		r.Version = r.Version << 11 >> 11
	}
	e.Put(chain.Record{Key: keyringsTable.Key(r.account[:]), Owner: r.account, Value: pack(r.ringFields, r.listed)})
	for _, address := range r.recorded {
		if !slices.Contains(r.listed, address) {
			e.Delete(keysTable.Key(r.account[:], address[:]))
		}
	}
	account := r.ledger.number(r.account)
	flags := r.ledger.Flags(account) | needsKeyring
	if r.Root == r.account && !r.Stopped && r.RecoveryDue == 0 {
		flags -= needsKeyring
	}
	e.SetFlags(account, flags)
	return allowed
}

func (r *keyring) keepOnly(c *keyChange, rules chain.Rules) {
	goes := func(address chain.Address) bool {
		k := r.key(address)
		sum := sha256.Sum256(concat(uint8(53), address, pack(k.Limits, k.payees)))
		return address != c.signer && !slices.ContainsFunc(c.keep, func(tag []byte) bool { return bytes.Equal(tag, sum[:16]) })
	}
	if r.listed = slices.DeleteFunc(slices.Clone(r.listed), goes); goes(r.Root) {
		r.Root = chain.Address{}
	}
	if r.Guardian == c.guardian {
		r.ringFields = ringFields{Version: r.Version, Root: r.Root, Guardian: r.Guardian, Stopped: r.Stopped}
	} else {
		r.changeGuard(&keyChange{kind: "set_guardian"}, rules)
	}
}

func (r *keyring) mayRemove(tag uint64, rules chain.Rules) bool {
	for _, g := range []guardian{r.Guardian, r.Next} {
		tag -= binary.BigEndian.Uint64(append([]byte{0, 0}, g.Account[:6]...)) + uint64(g.Delay)
	}
	return tag == 0 || !rules.RemovalNamesGuardian
}

func (r *keyring) changeKey(c *keyChange, signer *key, rules chain.Rules, e *Effect) bool {
	const most = 64
	old := r.key(c.address)
	if rules.RevocationCancelsGuardian && r.NextDue != 0 && old != nil && old.isOwner() && !c.granted.isOwner() {
		r.ringFields = ringFields{Version: r.Version, Root: r.Root, Guardian: r.Guardian, Stopped: r.Stopped}
	}
	if r.listed = slices.DeleteFunc(r.listed, func(a chain.Address) bool { return a == c.address }); r.Root == c.address {
		r.Root = chain.Address{}
	}
	ownerLeft := r.Root != chain.Address{} || c.granted.isOwner() || slices.ContainsFunc(r.listed, func(a chain.Address) bool { return r.key(a).isOwner() })
	if c.kind == "revoke_key" {
		return ownerLeft && signer.covers(old)
	}
	if c.granted.Limits.Rights&mayRefund != 0 && signer.lacksBound(rules) {
		return false
	}
	if len(r.listed) == most {
		r.listed = slices.DeleteFunc(slices.Clone(r.listed), func(a chain.Address) bool { return r.key(a).expired(r.now) })
	}
	if c.granted.Since = r.now; old != nil && old.Limits.Budget > 0 && old.Limits.Period == c.granted.Limits.Period {
		c.granted.Spent, c.granted.Since = old.Spent, old.Since
	}
	r.listed = append(r.listed, c.address)
	r.putKey(c.address, &c.granted, e)
	return ownerLeft && signer.covers(old) && signer.covers(&c.granted) && len(r.listed) <= most
}

func (r *keyring) changeGuard(c *keyChange, rules chain.Rules) {
	due := r.running() + r.Guardian.Delay
	switch {
	case c.kind == "set_guardian" && !r.Stopped:
		r.ringFields = ringFields{Version: r.Version, Root: r.Root, Guardian: c.guardian}
	case c.kind == "set_guardian":
		if rules.RepeatKeepsGuardianDue && r.NextDue != 0 && r.Next == c.guardian {
			due = r.NextDue
		}
		r.Next, r.NextDue, r.RecoveryKey, r.RecoveryDue = c.guardian, due, chain.Address{}, 0
	case c.kind == "cancel_recovery":
		r.RecoveryKey, r.RecoveryDue = chain.Address{}, 0
	case c.kind == "resume_account":
		r.Stopped, r.RecoveryKey, r.RecoveryDue = false, chain.Address{}, 0
	case c.kind == "stop_account":
		r.Stopped = true
	case c.kind == "recover_account" && r.RecoveryKey != c.address:
		r.RecoveryKey, r.RecoveryDue = c.address, due
	}
}
