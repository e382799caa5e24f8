package chain

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// A Login shows one node or index that its bearer acts for a key of an account, and so may read that account.
//
// It is signed as a payment of nothing, to nobody, on a chain that cannot exist. So every kind of key can make one, and none can
// execute. The host stands where a payment has its nonce, so a P-256 key is asked once for all hosts.
type Login struct {
	// Host is the only one that accepts it, as HOST:PORT.
	Host string
	// Payment names the account as its payer, and has the login's expiry.
	Payment Payment
}

const (
	// TagLogin is the tag of a login's chain id and nonce.
	TagLogin Tag = 41
	// LoginPrefix begins a login's text.
	LoginPrefix = "kestrel_login_"
)

var loginChain = TagLogin.Sum()

// NewLogin returns a login whose Payment a key has yet to sign. The salt must be random, and the host at most 255 bytes.
func NewLogin(account Address, host string, expiry Expiry, salt Salt) Login {
	payment := Purchase{Payer: account, Expiry: expiry, Salt: salt, Reference: "login"}.Unsigned(loginChain, 0, 0)
	binding := TagLogin.Sum(payment.ID[:], []byte(host))
	payment.Nonce = be.Uint64(binding[:])
	return Login{host, payment}
}

// IsLogin reports whether the payment is that of a [Login].
func (p *Payment) IsLogin() bool { return p.Chain == loginChain }

// Account returns the account that the login is for.
func (l *Login) Account() Address { return l.Payment.Payer }

// Key returns the address of the key that signed.
func (l *Login) Key() Address { return cmp.Or(l.Payment.Signer, l.Payment.Payer) }

// Text returns the signed login as it is shown. Keep it as secret as a token.
func (l *Login) Text() string {
	return LoginPrefix + hex.EncodeToString(l.Payment.appendBody(append([]byte{byte(len(l.Host))}, l.Host...)))
}

// ParseLogin reads what Text returned. It does not check the signature.
func ParseLogin(text string) (Login, error) {
	digits, prefixed := strings.CutPrefix(text, LoginPrefix)
	encoded, err := hex.DecodeString(digits)
	if !prefixed || err != nil {
		return Login{}, fmt.Errorf("%w: a login is %s and hexadecimal digits", ErrMalformed, LoginPrefix)
	}
	d := NewDecoder(encoded)
	l := Login{Host: string(d.Take(int(d.Uint8()))), Payment: Payment{Chain: loginChain}}
	l.Payment.readBody(d)
	want := NewLogin(l.Account(), l.Host, l.Payment.Expiry, l.Payment.Salt).Payment
	d.Require(l.Payment.ID == want.ID && l.Payment.Nonce == want.Nonce, "that is no login for its host")
	return l, d.Finish()
}

// CheckReader returns why a key may not read an account in a second, or zero.
func CheckReader(state View, account, key Address, now Expiry) Denial {
	return CheckLaterReader(state, now, account, key, now)
}

// CheckLaterReader is [CheckReader] for the state of an earlier second, as on a chain that has halted or ended. Keys go on expiring.
func CheckLaterReader(state View, second Expiry, account, key Address, now Expiry) Denial {
	granted, stopped, found := readersGrant(state, second, account, key)
	if !found {
		return KeyUnknown
	}
	return granted.CheckReader(stopped, now)
}

// MayReadFence reports whether a key that can pay only listed payees may read the fence at a printed code of one of them. It cannot pay there otherwise.
func MayReadFence(state View, second Expiry, fence RecordKey, key Address, now Expiry) bool {
	account, _ := fence.Account()
	granted, stopped, found := readersGrant(state, second, account, key)
	return found && granted.IsListed(MayPay, stopped, now) && slices.ContainsFunc(granted.Payees, fence.IsFenceAt)
}

func readersGrant(state View, second Expiry, account, key Address) (_ Grant, stopped, found bool) {
	r := Receipt{Purchase: Purchase{Payer: account}}
	if key != account {
		r.Signer = key
	}
	granted, found, stopped := keys{View: state, now: second}.signer(&r)
	return granted.Grant, stopped, found
}

// IsListed reports whether the key can use a right now, and only its list of payees keeps it from reading the account.
func (g *Grant) IsListed(right Rights, stopped bool, now Expiry) bool {
	return g.Rights&right != 0 && g.CheckReader(stopped, now) == KeyLacksRight
}

// CheckReader is [CheckReader] for a key that the account has.
//
// One that can pay only listed payees may not read: it is often a payee's own, as in a mandate. While the account is stopped, only its owner keys may.
func (g *Grant) CheckReader(stopped bool, now Expiry) Denial {
	switch {
	case g.HasExpired(now):
		return KeyExpired
	case stopped && !g.IsOwner():
		return AccountStopped
	case len(g.Payees) > 0:
		return KeyLacksRight
	}
	return 0
}
