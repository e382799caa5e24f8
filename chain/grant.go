package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Rights say which kinds of payment a key may sign.
type Rights uint8

// The rights. Their values are part of the protocol.
const (
	// MayPay covers every kind that names no other right: purchases, splits and holds.
	MayPay Rights = 1 << iota
	// MayRefund covers refunds. Without MayPay or MayPayOut, each must prove that its payment was paid, and the key needs a bound: see [Grant.CheckBound].
	MayRefund
	// MayCapture covers captures and releases of holds. Parts beyond the hold's own need MayPay too.
	MayCapture
	// MayManage lets a key authorize and revoke keys that can do no more than itself.
	MayManage
	// MayGuard lets a key act for its account as the guardian of others.
	MayGuard
	// MayPayOut covers the rows of payouts. It is a right of its own, since all keys share the account's payout ids, and can use them up.
	MayPayOut

	AllRights = MayPay | MayRefund | MayCapture | MayManage | MayGuard | MayPayOut
)

var rightNames = []string{"pay", "refund", "capture", "manage", "guard", "payout"}

func (r Rights) names() (names []string) {
	for bit, name := range rightNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (r Rights) String() string { return strings.Join(r.names(), ",") }

// MarshalJSON implements json.Marshaler, with a list of names.
func (r Rights) MarshalJSON() ([]byte, error) { return json.Marshal(r.names()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Rights) UnmarshalJSON(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	if err == nil {
		*r, err = ParseRights(names...)
	}
	return err
}

// ParseRights returns the rights with these names. It also reads "all".
func ParseRights(names ...string) (r Rights, _ error) {
	for _, name := range names {
		switch bit := slices.Index(rightNames, name); {
		case bit >= 0:
			r |= 1 << bit
		case name == "all":
			r = AllRights
		default:
			return 0, fmt.Errorf("no right is called %q: choose from %v, or all", name, AllRights)
		}
	}
	return r, nil
}

// A Period is how often a budget starts afresh: a number of seconds, counted from the key's authorization, or [Monthly].
type Period uint32

// Monthly is the period of the calendar's months, in UTC.
const Monthly Period = math.MaxUint32

func (p Period) String() string {
	if p == Monthly {
		return "month"
	}
	return describeSeconds(uint32(p))
}

const monthlyJSON = `"month"`

// MarshalJSON implements json.Marshaler.
func (p Period) MarshalJSON() ([]byte, error) {
	if p == Monthly {
		return []byte(monthlyJSON), nil
	}
	return json.Marshal(uint32(p))
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Period) UnmarshalJSON(text []byte) error {
	if string(text) == monthlyJSON {
		*p = Monthly
		return nil
	}
	return json.Unmarshal(text, (*uint32)(p))
}

func describeSeconds(seconds uint32) string {
	if seconds%3600 == 0 {
		return fmt.Sprintf("%dh", seconds/3600)
	}
	return (time.Duration(seconds) * time.Second).String()
}

// start returns the first second of the period that holds now, given the first of an earlier one.
func (p Period) start(earlier, now Expiry) Expiry {
	switch {
	case p == Monthly:
		year, month, _ := now.Time().UTC().Date()
		return ExpiryAt(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC))
	case p == 0 || now < earlier:
		return earlier
	}
	return now - (now-earlier)%Expiry(p)
}

// MaxGrantPayees is the most payees that a grant can list.
const MaxGrantPayees = 16

const maxGrantSize = 1 + 4 + 8 + 8 + 4 + 1 + MaxGrantPayees*len(Address{})

// A Grant is what one key may do for an account. A limit that is zero or empty does not apply.
type Grant struct {
	Rights Rights `json:"rights"`
	// Expires is the second from which the key can sign nothing.
	Expires Expiry `json:"expires,omitzero"`
	// MaxPayment is the most that one payment may spend.
	MaxPayment Amount `json:"max_payment,omitzero"`
	// Budget is the most that all its payments may spend in each Period, or without one in all. Refunds and releases give none of it back.
	Budget Amount `json:"budget,omitzero"`
	Period Period `json:"period,omitzero"`
	// Payees are the only accounts that it may give money to.
	Payees []Address `json:"payees,omitempty"`
}

// IsOwner reports whether the key has every right and no limit. An account always has such a key.
func (g *Grant) IsOwner() bool { return g.Rights == AllRights && g.Expires == 0 && !g.limitsMoney() }

// Equal reports whether two grants have the same terms.
func (g *Grant) Equal(other *Grant) bool { return string(g.append(nil)) == string(other.append(nil)) }

func (g *Grant) limitsMoney() bool { return g.MaxPayment != 0 || g.Budget != 0 || len(g.Payees) > 0 }

// Check refuses a grant that no account could give.
func (g *Grant) Check() error {
	switch {
	case g.Rights == 0 || g.Rights&^AllRights != 0:
		return fmt.Errorf("a key needs some of the rights %v", AllRights)
	case g.Period != 0 && g.Budget == 0:
		return errors.New("a period needs a budget")
	case g.Rights&MayManage != 0 && g.Budget != 0:
		return errors.New("a key that manages keys cannot have a budget, since it could add keys with fresh ones")
	case len(g.Payees) > MaxGrantPayees:
		return fmt.Errorf("a key can be limited to at most %d payees", MaxGrantPayees)
	case slices.Contains(g.Payees, Address{}):
		return ErrZeroPayee
	}
	return nil
}

// CheckBound refuses a key that is not meant to pay, but could give back every sale that its account has ever made.
func (g *Grant) CheckBound() error {
	if g.refundsWithoutBound() {
		return errors.New("a key that may refund but not pay needs a budget or a list of payees, since it could otherwise give back every sale")
	}
	return nil
}

func (g *Grant) refundsWithoutBound() bool {
	return g.Rights&(MayRefund|MayPay|MayPayOut) == MayRefund && g.Budget == 0 && len(g.Payees) == 0
}

// covers reports whether a key that manages keys, and so has no budget, can do all that the other can.
func (g *Grant) covers(other *Grant) bool {
	unlisted := func(payee Address) bool { return !g.mayPay(payee) }
	return other.Rights&^g.Rights == 0 && isWithin(other.Expires, g.Expires) && isWithin(other.MaxPayment, g.MaxPayment) &&
		(len(g.Payees) == 0 || len(other.Payees) > 0 && !slices.ContainsFunc(other.Payees, unlisted))
}

// isWithin compares two limits, of which zero is none.
func isWithin[T Expiry | Amount](inner, outer T) bool {
	return outer == 0 || inner != 0 && inner <= outer
}

func (g *Grant) mayPay(payee Address) bool {
	return len(g.Payees) == 0 || slices.Contains(g.Payees, payee)
}

// HasExpired reports whether the key's time is up in a second.
func (g *Grant) HasExpired(now Expiry) bool { return g.Expires != 0 && g.Expires <= now }

// Describe returns the grant in plain words.
func (g *Grant) Describe() string {
	if g.IsOwner() {
		return "may do everything"
	}
	words := []string{"may " + g.Rights.String()}
	if g.MaxPayment != 0 {
		words = append(words, fmt.Sprintf("up to %v at a time", g.MaxPayment))
	}
	if g.Period != 0 {
		words = append(words, fmt.Sprintf("up to %v per %v", g.Budget, g.Period))
	} else if g.Budget != 0 {
		words = append(words, fmt.Sprintf("up to %v in all", g.Budget))
	}
	if len(g.Payees) > 0 {
		words = append(words, "only to "+strings.Trim(fmt.Sprint(g.Payees), "[]"))
	}
	if g.Expires != 0 {
		words = append(words, "until "+g.Expires.Time().UTC().Format(time.RFC3339))
	}
	return strings.Join(words, "; ")
}

func (g *Grant) append(b []byte) []byte {
	b = be.AppendUint32(append(b, byte(g.Rights)), uint32(g.Expires))
	b = be.AppendUint64(be.AppendUint64(b, uint64(g.MaxPayment)), uint64(g.Budget))
	return appendAddresses(be.AppendUint32(b, uint32(g.Period)), g.Payees)
}

func (g *Grant) read(d *Decoder) {
	g.Rights, g.Expires = Rights(d.Uint8()), Expiry(d.Uint32())
	g.MaxPayment, g.Budget, g.Period = Amount(d.Uint64()), Amount(d.Uint64()), Period(d.Uint32())
	g.Payees = readAddresses(d)
}

func appendAddresses(b []byte, addresses []Address) []byte {
	b = append(b, byte(len(addresses)))
	for i := range addresses {
		b = append(b, addresses[i][:]...)
	}
	return b
}

func readAddresses(d *Decoder) (addresses []Address) {
	count := int(d.Uint8())
	addresses = slices.Grow(addresses, count)
	for encoded := range slices.Chunk(d.Take(count*len(Address{})), len(Address{})) {
		addresses = append(addresses, Address(encoded))
	}
	return addresses
}
