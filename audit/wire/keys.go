package wire

import (
	"encoding/binary"
	"slices"
)

const (
	forAccount = 128
	tagSigners = 21
)

// The codes of the changes of keys.
const (
	AuthorizeKey = iota + 24
	RevokeKey
	SetGuardian
	CancelRecovery
	StopAccount
	ResumeAccount
	RecoverAccount
)

// The rights of a key.
const (
	MayPay = 1 << iota
	MayRefund
	MayCapture
	MayManage
	MayGuard
	MayPayOut
	MayAll = 1<<iota - 1
)

func init() {
	for i, name := range []string{"authorize_key", "revoke_key", "set_guardian", "cancel_recovery", "stop_account", "resume_account", "recover_account"} {
		Kinds[byte(AuthorizeKey+i)] = Kind{name, func(p Purchase, _ Bytes) ([]Leg, bool) { return []Leg{{p.Payer, p.Payee, 0}}, p.keyChangeIsAllowed() }}
	}
}

// A Grant is what a key may do.
type Grant struct {
	Rights, Expires, MaxPayment, Budget, Period uint64
	Payees                                      []Bytes
}

// Encoded returns the grant's bytes.
func (g Grant) Encoded() Bytes {
	raw := u8(int(g.Rights)) + u32(g.Expires) + u64(g.MaxPayment) + u64(g.Budget) + u32(g.Period) + u8(len(g.Payees))
	for _, payee := range g.Payees {
		raw += payee
	}
	return raw
}

// A KeyChange has the fields that its code calls for.
type KeyChange struct {
	Code          int
	Version       uint64
	Key, Guardian Bytes
	Grant         Grant
	Delay         uint64
}

// NextVersion returns a keyring's version after the change with this id.
func NextVersion(version uint64, id Bytes, addsKey bool) uint64 {
	if !addsKey {
		version += binary.BigEndian.Uint64([]byte(id[4:]))
	}
	return (version + 1) % (1 << 53)
}

// Tag is what the change's guardian adds to the number that a removal may name as its version.
func (c KeyChange) Tag() uint64 {
	var start [8]byte
	copy(start[2:], c.Guardian)
	return binary.BigEndian.Uint64(start[:]) + c.Delay
}

// NamesVersion says whether the change has a version.
func (c KeyChange) NamesVersion() bool {
	return c.Code != RevokeKey && c.Code != CancelRecovery && c.Code != StopAccount
}

func (c KeyChange) namesKey() bool { return c.Code <= RevokeKey || c.Code == RecoverAccount }

// Details encodes the change.
func (c KeyChange) Details() Details {
	raw := u8(c.Code)
	if c.NamesVersion() {
		raw += u64(c.Version)
	}
	switch raw += c.Key; c.Code {
	case AuthorizeKey:
		raw += c.Grant.Encoded()
	case SetGuardian:
		raw += c.Guardian + u32(c.Delay)
	}
	return Details{Kinds[raw[0]].Name, raw}
}

// KeyChange returns the purchase's change of keys, if it is one.
func (p Purchase) KeyChange() (c KeyChange, is bool) {
	d := decoder{rest: p.Details.Raw}
	if c.Code = int(d.number(1)); c.Code < AuthorizeKey || c.Code > RecoverAccount {
		return KeyChange{}, false
	}
	if c.NamesVersion() {
		c.Version = d.number(8)
	}
	if c.namesKey() {
		c.Key = d.take(20)
	}
	switch c.Code {
	case AuthorizeKey:
		c.Grant = Grant{Rights: d.number(1), Expires: d.number(4), MaxPayment: d.number(8), Budget: d.number(8), Period: d.number(4)}
		for range d.number(1) {
			c.Grant.Payees = append(c.Grant.Payees, d.take(20))
		}
	case SetGuardian:
		c.Guardian, c.Delay = d.take(20), d.number(4)
	}
	return c, true
}

func (p Purchase) keyChangeIsAllowed() bool {
	c, _ := p.KeyChange()
	switch g := c.Grant; {
	case p.Amount != 0, c.Code < StopAccount && p.Payer != p.Payee, c.Key == ZeroAddress:
		return false
	case g.Rights&(MayPay|MayRefund|MayPayOut) == MayRefund && g.Budget == 0 && len(g.Payees) == 0:
		return false
	case c.Code == AuthorizeKey:
		return 0 < g.Rights && g.Rights <= MayAll && (g.Period == 0 || g.Budget > 0) && (g.Budget == 0 || g.Rights&MayManage == 0) &&
			len(g.Payees) <= 16 && !slices.Contains(g.Payees, ZeroAddress)
	case c.Code == SetGuardian:
		return c.Guardian != p.Payee && (c.Guardian == ZeroAddress) == (c.Delay == 0) && c.Delay <= 366*86_400
	}
	return true
}

// For returns a key that signs for an account.
func (k Key) For(account Bytes) Key {
	k.account = account
	return k
}

// signers is the second half of a header's contents.
func signers(subBlocks []SubBlock) Bytes {
	var rows Bytes
	var index uint64
	for _, s := range subBlocks {
		for _, p := range s.Payments {
			if p.Signer != "" {
				rows += u32(index) + p.Signer
			}
			index++
		}
	}
	if rows == "" {
		return zeros(16)
	}
	return hash(tagSigners, rows)[:16]
}
