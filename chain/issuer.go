package chain

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// An Issuer is an account whose key may make and destroy money.
type Issuer struct {
	Address Address `json:"address"`
	// Cap bounds Outstanding, which is what the issuer has issued minus what it has redeemed.
	// Lowering the cap below that stops further issues, and destroys nothing.
	Cap         Amount `json:"cap"`
	Outstanding Amount `json:"outstanding"`
}

// Issuer returns an issuer's row, if the operators have ever given it a cap.
func (g *Governance) Issuer(address Address) (Issuer, bool) {
	if at, found := g.findIssuer(address); found {
		return g.Issuers[at], true
	}
	return Issuer{Address: address}, false
}

func (g *Governance) findIssuer(address Address) (int, bool) {
	return slices.BinarySearchFunc(g.Issuers, address, func(i Issuer, a Address) int { return bytes.Compare(i.Address[:], a[:]) })
}

func (g *Governance) putIssuer(issuer Issuer) {
	at, found := g.findIssuer(issuer.Address)
	g.Issuers = withRow(g.Issuers, at, found, issuer)
}

// Ceiling returns the most that the supply can become under the present caps.
func (g *Governance) Ceiling() Amount {
	ceiling := g.Supply
	for _, issuer := range g.Issuers {
		room := issuer.Cap - min(issuer.Outstanding, issuer.Cap)
		ceiling += min(room, math.MaxUint64-ceiling)
	}
	return ceiling
}

// An issuersChange is approved by its issuer alone.
type issuersChange interface{ issuer() Address }

func (g *Governance) authorizeIssuer(a *Act) error {
	address := a.Change.(issuersChange).issuer()
	if _, known := g.Issuer(address); !known {
		return fmt.Errorf("%w: %v is not an issuer, because the operators have given it no cap", ErrUnauthorized, address)
	}
	if len(a.Approvals) != 1 || a.Approvals[0].Key.Address() != address {
		return fmt.Errorf("%w: it must be signed by its issuer, %v, and nobody else", ErrUnauthorized, address)
	}
	return nil
}

// MoneySubject returns the subject of an issuer's issues and redemptions, which share one sequence of versions.
func MoneySubject(issuer Address) string { return fmt.Sprintf("money of %#x", issuer[:]) }

// Salted returns a copy of an issue or a redemption with this salt, and any other change as it is.
// Draw the salt at random for each draft. Two equal issues that are drafted at the same time would
// otherwise be one act, and both of its signers would be told that it took effect.
func Salted(change Change, salt Salt) Change {
	switch c := change.(type) {
	case *Issue:
		salted := *c
		salted.Salt = salt
		return &salted
	case *Redeem:
		salted := *c
		salted.Salt = salt
		return &salted
	}
	return change
}

// Issue makes new money, and pays it into an account.
type Issue struct {
	Issuer, To Address
	Amount     Amount
	Reference  string
	// Salt keeps two issues apart that agree in everything else. See [Salted].
	Salt Salt
}

func (c *Issue) issuer() Address { return c.Issuer }

// Subject implements Change.
func (c *Issue) Subject() string { return MoneySubject(c.Issuer) }

// Describe implements Change.
func (c *Issue) Describe(currency string) string {
	return fmt.Sprintf("Issuer %v creates %v %s and pays it to %v, with the reference %q and the salt %v.", c.Issuer, c.Amount, currency, c.To, c.Reference, c.Salt)
}

// Append implements Change.
func (c *Issue) Append(b []byte) []byte {
	b = be.AppendUint64(append(append(b, c.Issuer[:]...), c.To[:]...), uint64(c.Amount))
	return append(appendReference(b, c.Reference), c.Salt[:]...)
}

// Read implements Change.
func (c *Issue) Read(d *Decoder) {
	d.Fill(c.Issuer[:])
	d.Fill(c.To[:])
	c.Amount, c.Reference = Amount(d.Uint64()), readReference(d, int(d.Uint8()))
	d.Fill(c.Salt[:])
	d.Require(c.Amount > 0, "an issue of nothing")
	d.Require(CheckPayee(c.To, c.Amount) == nil, "an issue to the zero address")
}

func (c *Issue) apply(g *Governance, _ Place) error {
	issuer, _ := g.Issuer(c.Issuer)
	if c.Amount > issuer.Cap-min(issuer.Outstanding, issuer.Cap) {
		return reasonError{fmt.Errorf("issuing %v would exceed the cap of %v, of which %v is outstanding", c.Amount, issuer.Cap, issuer.Outstanding), OverCap}
	}
	if c.Amount > math.MaxUint64-g.Supply {
		return reasonError{errors.New("the supply would not fit in 64 bits"), OverCap}
	}
	issuer.Outstanding += c.Amount
	g.Supply += c.Amount
	g.putIssuer(issuer)
	return nil
}

// Redeem destroys money that is in the issuer's own account.
type Redeem struct {
	Issuer    Address
	Amount    Amount
	Reference string
	Salt      Salt
}

func (c *Redeem) issuer() Address { return c.Issuer }

// Subject implements Change.
func (c *Redeem) Subject() string { return MoneySubject(c.Issuer) }

// Describe implements Change.
func (c *Redeem) Describe(currency string) string {
	return fmt.Sprintf("Issuer %v destroys %v %s from its own account, with the reference %q and the salt %v.", c.Issuer, c.Amount, currency, c.Reference, c.Salt)
}

// Append implements Change.
func (c *Redeem) Append(b []byte) []byte {
	b = be.AppendUint64(append(b, c.Issuer[:]...), uint64(c.Amount))
	return append(appendReference(b, c.Reference), c.Salt[:]...)
}

// Read implements Change.
func (c *Redeem) Read(d *Decoder) {
	d.Fill(c.Issuer[:])
	c.Amount, c.Reference = Amount(d.Uint64()), readReference(d, int(d.Uint8()))
	d.Fill(c.Salt[:])
	d.Require(c.Amount > 0, "a redemption of nothing")
}

func (c *Redeem) apply(g *Governance, _ Place) error {
	issuer, _ := g.Issuer(c.Issuer)
	if c.Amount > issuer.Outstanding {
		return reasonError{fmt.Errorf("redeeming %v is more than the %v that the issuer has outstanding", c.Amount, issuer.Outstanding), OverOutstanding}
	}
	issuer.Outstanding -= c.Amount
	g.Supply -= c.Amount
	g.putIssuer(issuer)
	return nil
}

// SetCap makes an account an issuer, or changes its cap.
type SetCap struct {
	Issuer Address
	Cap    Amount
}

// Subject implements Change.
func (c *SetCap) Subject() string { return fmt.Sprintf("cap of %#x", c.Issuer[:]) }

// Describe implements Change.
func (c *SetCap) Describe(currency string) string {
	return fmt.Sprintf("Let %v issue money, up to %v %s outstanding at any time. This replaces its earlier cap.", c.Issuer, c.Cap, currency)
}

// Append implements Change.
func (c *SetCap) Append(b []byte) []byte {
	return be.AppendUint64(append(b, c.Issuer[:]...), uint64(c.Cap))
}

// Read implements Change.
func (c *SetCap) Read(d *Decoder) {
	d.Fill(c.Issuer[:])
	c.Cap = Amount(d.Uint64())
}

func (c *SetCap) apply(g *Governance, _ Place) error {
	issuer, _ := g.Issuer(c.Issuer)
	issuer.Cap = c.Cap
	g.putIssuer(issuer)
	return nil
}

// SetReserve changes [Governance.Reserve], and how fast the [Governance.FreeAccounts] grow.
type SetReserve struct {
	Reserve            Amount
	FreeAccountsPerDay uint32
}

// Subject implements Change.
func (*SetReserve) Subject() string { return "reserve" }

// Describe implements Change.
func (c *SetReserve) Describe(currency string) string {
	return fmt.Sprintf("Allow %d new accounts for each day since the genesis, and as many again to start with. "+
		"Decline every payment that would leave less than %v %s in an account beyond those.", c.FreeAccountsPerDay, c.Reserve, currency)
}

// Append implements Change.
func (c *SetReserve) Append(b []byte) []byte {
	return be.AppendUint32(be.AppendUint64(b, uint64(c.Reserve)), c.FreeAccountsPerDay)
}

// Read implements Change.
func (c *SetReserve) Read(d *Decoder) {
	c.Reserve, c.FreeAccountsPerDay = Amount(d.Uint64()), d.Uint32()
}

func (c *SetReserve) apply(g *Governance, _ Place) error {
	g.Reserve, g.FreeAccountsPerDay = c.Reserve, c.FreeAccountsPerDay
	return nil
}
