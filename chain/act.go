package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

const (
	// MaxActPaymentSize is the most bytes of a payment that carries an act.
	MaxActPaymentSize = 24 << 10
	// MaxLaneActBytes is the most bytes of acts that one lane may have in one partial block.
	// Acts are far larger than payments, so the limit on payments would not bound a partial block's size.
	MaxLaneActBytes = 32 << 10
)

// An Act is an administrative decision, such as a new cap for an issuer or an issue of money.
//
// It names the version of the subject that it changes, and executing it raises that
// version. So it takes effect at most once, however late it is sent again.
type Act struct {
	Chain   Hash
	Version uint64
	// Deadline is the first second at which the act can no longer execute. It keeps
	// an act that was signed and then abandoned from being a danger for ever.
	Deadline Expiry
	Change   Change
	// Approvals are in rising order of their keys.
	Approvals []Approval
}

// An Approval is one signature of an act's digest.
type Approval struct {
	Key       PublicKey
	Signature Signature
}

const approvalSize = len(PublicKey{}) + len(Signature{})

// A Change is what an act does. To add a kind, write a type and give it a row in changeKinds.
type Change interface {
	// Subject names what is changed. Each subject has a version of its own, which starts at 0.
	Subject() string
	// Describe says in plain words what a signer agrees to. It must leave out no field.
	Describe(currency string) string
	Append(b []byte) []byte
	Read(d *Decoder)
	// apply changes a shallow copy of the state, so it must replace slices and never edit them.
	// An error declines the act.
	apply(g *Governance, at Place) error
}

// ParseSubject returns a subject as acts spell it, given an address in any of its forms. It refuses the
// subject of a restart, which uses no version, and any text that no act can have.
func ParseSubject(text string) (string, error) {
	var account Address
	if kind, address, ok := strings.Cut(text, " of "); ok && account.UnmarshalText([]byte(address)) == nil {
		text = fmt.Sprintf("%s of %#x", kind, account[:])
	}
	for _, change := range []Change{
		&Issue{Issuer: account}, &SetCap{Issuer: account}, &Unfreeze{Case{Account: account}},
		new(SetReserve), new(SetUnit), new(SetRecordLimit), new(SetOperators), new(SetCompliance), new(SetValidators),
	} {
		if change.Subject() == text {
			return text, nil
		}
	}
	return "", errors.New(`a subject is "money of ADDRESS", "cap of ADDRESS", "freezes of ADDRESS", "reserve", "unit", "records", "operators", "compliance" or "validators"`)
}

// SubjectAccount returns the account that a subject is about, if it names one.
func SubjectAccount(subject string) (account Address, named bool) {
	_, address, _ := strings.Cut(subject, " of ")
	named = account.UnmarshalText([]byte(address)) == nil
	return account, named
}

// A Place is where in the chain an act executes.
type Place struct {
	Seq  uint64
	Slot Slot
	// Committee is that of the partial block's epoch.
	Committee *Committee
	// Past is nil outside a ledger.
	Past *Past
}

type changeKind struct {
	code uint8 // part of the protocol
	name string
	zero Change
}

var changeKinds = []changeKind{
	{1, "issue", (*Issue)(nil)},
	{2, "redeem", (*Redeem)(nil)},
	{3, "cap", (*SetCap)(nil)},
	{4, "reserve", (*SetReserve)(nil)},
	{5, "operators", (*SetOperators)(nil)},
	{6, "validators", (*SetValidators)(nil)},
	{7, "restart", (*Restart)(nil)},
	{8, "end", (*End)(nil)},
	{9, "successor", (*Succeed)(nil)},
	{10, "compliance", (*SetCompliance)(nil)},
	{11, "freeze", (*Freeze)(nil)},
	{12, "unfreeze", (*Unfreeze)(nil)},
	{13, "seize", (*Seize)(nil)},
	{14, "unit", (*SetUnit)(nil)},
	{15, "waiver", (*WaiveHandover)(nil)},
	{24, "records", (*SetRecordLimit)(nil)},
	{32, "resume", (*ColdStart)(nil)},
}

func (a *Act) kind() changeKind {
	return changeKinds[slices.IndexFunc(changeKinds, func(k changeKind) bool { return reflect.TypeOf(k.zero) == reflect.TypeOf(a.Change) })]
}

// Kind returns the name of the act's kind of change, such as "issue".
func (a *Act) Kind() string { return a.kind().name }

// AllowedBy reports whether a version of the protocol has the act's kind.
func (a *Act) AllowedBy(rules Rules) bool {
	if change, ok := a.Change.(*SetValidators); ok && change.EndSealing {
		return rules.NamesEndOfSealing
	}
	if _, setsLimit := a.Change.(*SetRecordLimit); setsLimit {
		return rules.SettableRecordLimit
	}
	_, setsUnit := a.Change.(*SetUnit)
	return (rules.Freezes || !a.IsCompliance()) && (rules.Units || !setsUnit) && (rules.CapsRefunds || a.seizedPayment() == nil)
}

// Digest returns what each approver signs. It names the act, whoever has approved it.
func (a *Act) Digest() Hash { return TagAct.Sum(a.appendUnsigned(nil)) }

// Approve adds a key's signature.
func (a *Act) Approve(key PrivateKey) { a.add(Approval{key.Public(), key.Sign(a.Digest())}) }

// Combine adds the approvals of another copy of the same act, after checking them.
func (a *Act) Combine(other *Act) error {
	if a.Digest() != other.Digest() {
		return fmt.Errorf("these are two different acts, %v and %v", a.Digest(), other.Digest())
	}
	if err := other.VerifyApprovals(); err != nil {
		return err
	}
	for _, approval := range other.Approvals {
		a.add(approval)
	}
	return nil
}

func (a *Act) add(approval Approval) {
	at, found := slices.BinarySearchFunc(a.Approvals, approval, compareApprovals)
	if !found {
		a.Approvals = slices.Insert(a.Approvals, at, approval)
	}
	a.Approvals[at] = approval
}

func compareApprovals(a, b Approval) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// VerifyApprovals checks that each approval is its key's signature of this act.
// Whether those keys have a say is for [Governance.Authorize].
func (a *Act) VerifyApprovals() error {
	var batch Batch
	digest := a.Digest()
	if batch.addAll(digest, a.Approvals); batch.Verify() {
		return nil
	}
	for _, approval := range a.Approvals {
		if !approval.Key.Verify(digest, approval.Signature) {
			return fmt.Errorf("%w: key %#x did not sign this act", ErrSignature, approval.Key[:])
		}
	}
	return nil
}

func (b *Batch) addAll(digest Hash, approvals []Approval) {
	for _, approval := range approvals {
		b.Add(approval.Key, digest, approval.Signature)
	}
}

// Append appends the act with its approvals.
func (a *Act) Append(b []byte) []byte {
	b = AppendCount(a.appendUnsigned(b), len(a.Approvals))
	for _, approval := range a.Approvals {
		b = append(append(b, approval.Key[:]...), approval.Signature[:]...)
	}
	return b
}

func (a *Act) appendUnsigned(b []byte) []byte {
	b = be.AppendUint32(be.AppendUint64(append(b, a.Chain[:]...), a.Version), uint32(a.Deadline))
	return a.Change.Append(append(b, a.kind().code))
}

// Read reads what Append wrote. It checks no signature.
func (a *Act) Read(d *Decoder) {
	d.Fill(a.Chain[:])
	a.Version, a.Deadline = d.Uint64(), Expiry(d.Uint32())
	code := d.Uint8()
	row := slices.IndexFunc(changeKinds, func(k changeKind) bool { return k.code == code })
	d.Require(row >= 0, "unknown kind of act")
	d.Require(a.Version < 1<<53, "no such version")
	// Even after a failure the act gets a change, so that the caller need not stop at once.
	a.Change = reflect.New(reflect.TypeOf(changeKinds[max(row, 0)].zero).Elem()).Interface().(Change)
	a.Change.Read(d)
	a.Approvals = nil
	for i := range d.Count(MaxOperators, approvalSize) {
		var approval Approval
		d.Fill(approval.Key[:])
		d.Fill(approval.Signature[:])
		d.Require(i == 0 || compareApprovals(a.Approvals[i-1], approval) < 0, "approvals that are repeated or out of order")
		a.Approvals = append(a.Approvals, approval)
	}
}

// Size returns the number of bytes that Append appends.
func (a *Act) Size() int { return len(a.Append(nil)) }

// ActJSON is an act as JSON carries it. Kind and Version repeat what Raw, the encoded act, says.
type ActJSON struct {
	Kind    string `json:"kind"`
	Version uint64 `json:"version"`
	Raw     Bytes  `json:"raw"`
}

// MarshalJSON implements json.Marshaler.
func (a *Act) MarshalJSON() ([]byte, error) {
	return json.Marshal(ActJSON{Kind: a.Kind(), Version: a.Version, Raw: a.Append(nil)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *Act) UnmarshalJSON(text []byte) error {
	var stated ActJSON
	if err := json.Unmarshal(text, &stated); err != nil {
		return err
	}
	act, err := Decode[Act](stated.Raw)
	if err != nil {
		return err
	}
	if act.Kind() != stated.Kind || act.Version != stated.Version {
		return fmt.Errorf("%w: an act's kind or version differs from its bytes", ErrMalformed)
	}
	*a = *act
	return nil
}
