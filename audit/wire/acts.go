package wire

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
)

// The kinds of act that the audit sends.
const (
	Issue      = 1
	Redeem     = 2
	Cap        = 3
	Reserve    = 4
	Validators = 6
	Unit       = 14
)

const (
	actBody   = 3 // the first byte of a wrapped act
	changeKey = 3 // the only edit of the validators that the audit makes
)

var actNames = map[int]string{
	Issue: "issue", Redeem: "redeem", Cap: "cap", Reserve: "reserve", Validators: "validators",
	Compliance: "compliance", Freeze: "freeze", Unfreeze: "unfreeze", Seize: "seize", Unit: "unit",
}

// SignedAct is an act as a receipt shows it.
type SignedAct struct {
	Kind    string `json:"kind"`
	Version uint64 `json:"version"`
	Raw     Bytes  `json:"raw"`
}

// Act is an administrative act. Amount is also a cap, a reserve or a unit.
type Act struct {
	Kind              int
	Version, Deadline uint64
	Issuer, Payee     Bytes
	Amount            uint64
	Reference         string
	Salt              Bytes
	FreePerDay        uint64 // of a reserve
	Epoch             uint64
	Keys              map[int]Bytes // the seats that get new keys
	Follows           Bytes         // the digest of the act that began the present epoch, unless that is epoch 0
	Account           Bytes         // of a case
	Receiving         bool          // of a freeze
	Officers          []Bytes       // the new compliance keys

	// Decoding fills in these.
	Digest  Bytes
	Signers []Bytes // nil if a signature is false
}

// Subject names what the act changes.
func (a Act) Subject() string {
	switch a.Kind {
	case Issue, Redeem:
		return "money of " + a.Issuer.String()
	case Freeze, Unfreeze, Seize:
		return "freezes of " + a.Account.String()
	case Cap:
		return "cap of " + a.Issuer.String()
	}
	return actNames[a.Kind]
}

// protocolVersion is the one in which a new chain begins. An act may not lower it.
const protocolVersion = 4

func text(s string) Bytes { return u8(len(s)) + Bytes(s) }

func zeros(n int) Bytes { return Bytes(make([]byte, n)) }

func (a Act) change() Bytes {
	switch a.Kind {
	case Issue, Redeem:
		return a.Issuer + a.Payee + u64(a.Amount) + text(a.Reference) + a.Salt
	case Freeze, Unfreeze, Seize:
		return a.caseChange()
	case Compliance:
		return keyList(a.Officers)
	case Cap:
		return a.Issuer + u64(a.Amount)
	case Unit:
		return u64(a.Amount)
	case Reserve:
		return u64(a.Amount) + u32(a.FreePerDay)
	}
	change := u32(a.Epoch) + u32(protocolVersion) + zeros(32) + u32(uint64(len(a.Keys)))
	for _, seat := range slices.Sorted(maps.Keys(a.Keys)) {
		change += u8(changeKey) + u8(seat) + a.Keys[seat]
	}
	return change + cmp.Or(a.Follows, zeros(32)) + u32(0) + u8(0) // it overrules no restart, and allows no halt
}

func (a Act) unsigned(chain Bytes) Bytes {
	return chain + u64(a.Version) + u32(a.Deadline) + u8(a.Kind) + a.change()
}

// DigestOn returns what its signers sign.
func (a Act) DigestOn(chain Bytes) Bytes { return hash(tagAct, a.unsigned(chain)) }

// Sign encodes the act with the keys' signatures.
func (a Act) Sign(chain Bytes, keys ...Key) Bytes {
	var signatures []Bytes
	for _, key := range keys {
		signatures = append(signatures, key.Public()+Bytes(ed25519.Sign(key.private, []byte(a.DigestOn(chain)))))
	}
	act := a.unsigned(chain) + u32(uint64(len(keys)))
	for _, signature := range slices.Sorted(slices.Values(signatures)) {
		act += signature
	}
	return act
}

// Wrap makes a payment of a signed act.
func Wrap(act Bytes, lane int, expiry uint64) Bytes {
	return act[:32] + u8(lane) + u8(actBody) + u32(expiry) + act
}

func (d *decoder) act(chain Bytes) Act {
	start := d.rest
	d.failed = d.take(32) != chain || d.failed
	a := Act{Version: d.number(8), Deadline: d.number(4), Kind: int(d.number(1))}
	switch a.Kind {
	case Issue:
		a.Issuer, a.Payee, a.Amount, a.Reference = d.take(20), d.take(20), d.number(8), string(d.take(int(d.number(1))))
		a.Salt = d.take(8)
		d.failed = d.failed || a.Payee == ZeroAddress
	case Redeem:
		a.Issuer, a.Amount, a.Reference = d.take(20), d.number(8), string(d.take(int(d.number(1))))
		a.Salt = d.take(8)
	case Freeze, Unfreeze, Seize:
		d.caseChange(&a)
	case Compliance:
		for count := d.number(4); count > 0 && !d.failed; count-- {
			a.Officers = append(a.Officers, d.take(32))
		}
	case Cap:
		a.Issuer, a.Amount = d.take(20), d.number(8)
	case Unit:
		a.Amount = d.number(8)
	case Reserve:
		a.Amount, a.FreePerDay = d.number(8), d.number(4)
	case Validators:
		a.Epoch, a.Keys = d.number(4), map[int]Bytes{}
		d.take(4 + 32)
		for count := d.number(4); count > 0 && !d.failed; count-- {
			d.failed = d.number(1) != changeKey || d.failed
			seat := int(d.number(1))
			a.Keys[seat] = d.take(32)
		}
		a.Follows = d.take(32)
		d.take(4 + 1)
	default:
		d.failed = true
	}
	a.Digest = hash(tagAct, start[:len(start)-len(d.rest)])
	genuine := true
	for count := d.number(4); count > 0 && !d.failed; count-- {
		key := d.take(32)
		genuine = signedBy(key, a.Digest, d.take(64)) && genuine
		a.Signers = append(a.Signers, key)
	}
	if !genuine {
		a.Signers = nil
	}
	return a
}

func (d *decoder) wrappedAct(chain Bytes, lane int) Payment {
	expiry, start := d.number(4), d.rest
	a := d.act(chain)
	raw := start[:len(start)-len(d.rest)]
	p := Purchase{Payer: zeros(20), Payee: zeros(20), Expiry: expiry, Salt: zeros(8), Act: SignedAct{actNames[a.Kind], a.Version, raw}}
	switch a.Kind {
	case Issue:
		p.Payee, p.Amount, p.Reference = a.Payee, a.Amount, a.Reference
	case Redeem:
		p.Payer, p.Amount, p.Reference = a.Issuer, a.Amount, a.Reference
	case Freeze, Unfreeze, Seize:
		p.Payer, p.Payee, p.Amount, p.Reference = a.Account, cmp.Or(a.Payee, p.Payee), a.Amount, a.Reference
	}
	return Payment{Purchase: p, Lane: lane, Decision: &a, Encoded: chain + u8(lane) + u8(actBody) + u32(expiry) + raw}
}

// Governance is what acts have decided. Its lists are in the order in which the state root takes them.
type Governance struct {
	Operators  []Bytes   `json:"operators"`
	Supply     uint64    `json:"supply,string"`
	Reserve    uint64    `json:"reserve,string"`
	FreePerDay uint64    `json:"free_accounts_per_day"`
	Issuers    []Issuer  `json:"issuers"`
	Versions   []Version `json:"versions"`
	Compliance []Bytes   `json:"compliance,omitempty"`
	Unit       uint64    `json:"unit,string,omitempty"`
}

// Issuer is an account that may issue money.
type Issuer struct {
	Address     Bytes  `json:"address"`
	Cap         uint64 `json:"cap,string"`
	Outstanding uint64 `json:"outstanding,string"`
}

// Version is a subject's next version, and its latest act.
type Version struct {
	Subject    string `json:"subject"`
	Version    uint64 `json:"version"`
	Last       Bytes  `json:"last"`
	TookEffect bool   `json:"took_effect"`
}

// Next is the version that the subject's next act must name.
func (g Governance) Next(subject string) uint64 {
	for _, v := range g.Versions {
		if v.Subject == subject {
			return v.Version
		}
	}
	return 0
}

// Authorizes says whether the act has the signatures that it needs, and no others.
func (g Governance) Authorizes(a Act) bool {
	if a.Kind == Issue || a.Kind == Redeem {
		return len(a.Signers) == 1 && address(a.Signers[0]) == a.Issuer &&
			slices.ContainsFunc(g.Issuers, func(i Issuer) bool { return i.Address == a.Issuer })
	}
	keys, needed := g.Operators, 2*len(g.Operators)/3+1
	switch a.Kind {
	case Freeze, Unfreeze:
		keys, needed = g.Compliance, 1
	case Seize:
		keys, needed = g.Compliance, 2
	}
	stranger := func(key Bytes) bool { return !slices.Contains(keys, key) }
	return len(a.Signers) >= needed && !slices.ContainsFunc(a.Signers, stranger)
}

// Hash is the governance's part of a state root, provided that the operators were never replaced.
func (g Governance) Hash() Bytes {
	state := u32(uint64(len(g.Operators)))
	for _, key := range g.Operators {
		state += key
	}
	state += u32(0) + u64(g.Supply) + u64(g.Reserve) + u32(g.FreePerDay) + u32(uint64(len(g.Issuers)))
	for _, i := range g.Issuers {
		state += i.Address + u64(i.Cap) + u64(i.Outstanding)
	}
	state += u32(uint64(len(g.Versions)))
	for _, v := range g.Versions {
		state += text(v.Subject) + u64(v.Version) + v.Last + flag(v.TookEffect)
	}
	if g.Next("compliance") > 0 {
		state += keyList(g.Compliance)
	}
	if g.Unit != 0 {
		state += u64(g.Unit)
	}
	return hash(tagGovernance, state)
}
