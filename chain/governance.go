package chain

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// MaxOperators is the most operators' keys that a network can have.
const MaxOperators = 128

// The reasons why an act cannot execute, beside [ErrSignature].
var (
	ErrUnauthorized = errors.New("the act is not authorised")
	// ErrActVersionUsed means that the act can do nothing from now on. By itself it does not say whether the act ever did.
	ErrActVersionUsed = errors.New("the act's version has been used")
	ErrActRepeated    = fmt.Errorf("%w: the act has already taken effect", ErrActVersionUsed)
	ErrActSuperseded  = fmt.Errorf("%w by another act, so this one never took effect and never will", ErrActVersionUsed)
	ErrActDeclined    = errors.New("the ledger does not allow the act")
	ErrActEarly       = errors.New("the act's version has not been reached")
	ErrActLate        = errors.New("the act's deadline has passed")
)

// Governance is the part of the ledger that acts change. It is under the state root.
// A value never changes: executing an act gives a new one.
type Governance struct {
	Operators []PublicKey `json:"operators"`
	// Succession holds every act that has replaced the operators. It leads from the
	// genesis to Operators without any block: see [Network.OperatorsAfter].
	Succession []*Act `json:"succession"`
	// Supply is the sum of all balances: that of the genesis, plus what was issued, minus what was redeemed.
	Supply Amount `json:"supply"`
	// Reserve is the least balance of an account that is neither in the genesis nor among the [Governance.FreeAccounts].
	Reserve            Amount `json:"reserve"`
	FreeAccountsPerDay uint32 `json:"free_accounts_per_day"`
	// Issuers are in rising order of address, and Versions of subject.
	Issuers  []Issuer         `json:"issuers"`
	Versions []SubjectVersion `json:"versions"`
	// Compliance holds the keys that may freeze accounts and seize their money.
	Compliance []PublicKey `json:"compliance,omitempty"`
	// Unit, unless it is zero, is the currency's smallest amount. Every leg of a payment must be a multiple of it, or else
	// leave its payer with a balance that is one. So an odd balance can be spent, but the number of them never grows.
	Unit Amount `json:"unit,omitzero"`
	// RecordLimit bounds the records that accounts own: see [ReservesFor].
	RecordLimit RecordLimit `json:"record_limit,omitzero"`

	// validators is the latest change of them. It matters only until its block closes, so snapshots and state roots leave it out.
	validators *SetValidators
	// cases are those of the account that an act concerns. See [Governance.WithFreezes].
	cases []OpenCase
}

// A SubjectVersion counts the acts that have executed on one subject, and remembers the last.
type SubjectVersion struct {
	Subject string `json:"subject"`
	// Version is the one that the next act must name.
	Version uint64 `json:"version"`
	// Last is the digest of the latest act, and TookEffect is false if that was declined.
	Last       Hash `json:"last"`
	TookEffect bool `json:"took_effect"`
}

// OpeningGovernance returns the state before any act.
func (g *Genesis) OpeningGovernance() *Governance {
	first := &Governance{Operators: g.Operators, Supply: g.Supply, Reserve: g.Reserve, FreeAccountsPerDay: g.FreeAccountsPerDay, Unit: g.Unit}
	if first.RecordLimit = g.RecordLimit; g.RecordLimit != 0 {
		first.Versions = []SubjectVersion{{Subject: RecordLimitSubject}}
	}
	if g.Unit != 0 {
		first.Versions = append(first.Versions, SubjectVersion{Subject: UnitSubject})
	}
	return first.in(g.BeginsIn)
}

// standingsSubject is listed from the moment that the ledger marks standings. No act has it.
const standingsSubject = "standings"

// MarksStandings reports whether the ledger keeps [Account.HasStanding].
func (g *Governance) MarksStandings() bool {
	_, found := g.findSubject(standingsSubject)
	return found
}

// in returns the state as a version of the protocol takes it over.
func (g *Governance) in(version Protocol) *Governance {
	at, found := g.findSubject(standingsSubject)
	if found || !version.Rules().MarksStandings {
		return g
	}
	next := *g
	next.Versions = withRow(g.Versions, at, false, SubjectVersion{Subject: standingsSubject})
	return &next
}

// partialsPerDay is how many partial blocks a chain makes in a day, if it never falters.
const partialsPerDay = uint64(24*time.Hour/SlotDuration) * PartialsPerBlock

// FreeAccounts returns how many of the accounts that are opened after the genesis need no reserve in partial block seq.
// They are the earliest. The number starts at one day's worth, and grows evenly.
//
// Every node holds every account in memory for ever, and if all could be emptied, one coin could open any number.
// So accounts beyond this number must keep the reserve, until it has grown to include them.
func (g *Governance) FreeAccounts(seq uint64) uint64 {
	perDay := uint64(g.FreeAccountsPerDay)
	return perDay*(1+seq/partialsPerDay) + perDay*(seq%partialsPerDay)/partialsPerDay
}

// Threshold returns how many operators must approve an act: more than two thirds.
func (g *Governance) Threshold() int { return 2*len(g.Operators)/3 + 1 }

// Version returns the version that the next act on a subject must name.
func (g *Governance) Version(subject string) uint64 {
	if at, found := g.findSubject(subject); found {
		return g.Versions[at].Version
	}
	return 0
}

func (g *Governance) findSubject(subject string) (int, bool) {
	return slices.BinarySearchFunc(g.Versions, subject, func(v SubjectVersion, s string) int { return strings.Compare(v.Subject, s) })
}

// Authorize checks that those who may decide on an act have signed it, and nobody else.
// That is the issuer for an issue or a redemption, compliance keys for an act on a case, and otherwise more than two thirds of the operators.
// The caller checks that the act is for this chain.
func (g *Governance) Authorize(a *Act) error {
	authorize := g.authorizeOperators
	switch a.Change.(type) {
	case issuersChange:
		authorize = g.authorizeIssuer
	case caseChange:
		authorize = g.authorizeCompliance
	}
	if err := authorize(a); err != nil {
		return err
	}
	return a.VerifyApprovals()
}

func (g *Governance) authorizeOperators(a *Act) error {
	if len(g.Operators) == 0 {
		return fmt.Errorf("%w: the genesis names no operators", ErrUnauthorized)
	}
	return checkSigners(a, g.Operators, g.Threshold(), "an operator's", "operators")
}

// checkSigners checks that enough of the keys have signed an act, and no others. Its errors call them one and all.
func checkSigners(a *Act, keys []PublicKey, needed int, one, all string) error {
	for i, approval := range a.Approvals {
		if !slices.Contains(keys, approval.Key) {
			return fmt.Errorf("%w: key %#x is not %s", ErrUnauthorized, approval.Key[:], one)
		}
		if i > 0 && compareApprovals(a.Approvals[i-1], approval) >= 0 {
			return fmt.Errorf("%w: its signatures are repeated or out of order", ErrUnauthorized)
		}
	}
	if len(a.Approvals) < needed {
		return fmt.Errorf("%w: %d of the %d %s have signed it, and it needs %d", ErrUnauthorized, len(a.Approvals), len(keys), all, needed)
	}
	return nil
}

// CheckVersion returns nil if the act names its subject's current version, and otherwise says what is known of its fate.
func (g *Governance) CheckVersion(a *Act) error {
	subject := a.Change.Subject()
	current := g.Version(subject)
	if a.Version == current {
		return nil
	}
	if a.Version > current {
		return fmt.Errorf("%w: it names version %d of %q, which is at %d", ErrActEarly, a.Version, subject, current)
	}
	at, _ := g.findSubject(subject)
	switch last := g.Versions[at]; {
	case a.Version+1 < current:
		return fmt.Errorf("%w: it names version %d of %q, which is now at %d", ErrActVersionUsed, a.Version, subject, current)
	case last.Last != a.Digest():
		return fmt.Errorf("%w: %v used version %d of %q", ErrActSuperseded, last.Last, a.Version, subject)
	case last.TookEffect:
		return ErrActRepeated
	}
	return fmt.Errorf("%w by this act, without effect: %w", ErrActVersionUsed, ErrActDeclined)
}

// IsDue reports whether an act has the current version and the right signers, and is not past its deadline.
func (g *Governance) IsDue(a *Act, slot Slot) bool {
	return slot <= a.Deadline.LastSlot() && g.CheckVersion(a) == nil && g.Authorize(a) == nil
}

// Execute returns the state after an act, and its outcome. The error explains any outcome but Paid.
//
//   - Void: the act has the wrong version or signatures, or is past its deadline. Nothing changes.
//   - Declined: the change is not allowed now, such as an issue above the cap. The version
//     is used up, so nobody can send the act again when it would be allowed.
//   - Paid: the act took effect. The caller moves the money of an issue, a redemption or a seizure.
func (g *Governance) Execute(a *Act, at Place) (*Governance, Outcome, error) {
	if at.Committee != nil && !a.AllowedBy(at.Committee.Protocol.Rules()) {
		return g, Void, fmt.Errorf("%w: version %d of the protocol has no such act", ErrUnauthorized, at.Committee.Protocol)
	}
	err := g.CheckVersion(a)
	if at.Slot > a.Deadline.LastSlot() && !errors.Is(err, ErrActVersionUsed) {
		err = fmt.Errorf("%w: it was %s", ErrActLate, a.Deadline.Time().UTC().Format(time.RFC3339))
	}
	if err != nil {
		return g, Void, err
	}
	if err := g.Authorize(a); err != nil {
		return g, Void, err
	}
	next := g.withVersionUsed(a, true)
	if err := a.Change.apply(next, at); err != nil {
		return g.Decline(a), Declined, fmt.Errorf("%w: %w", ErrActDeclined, err)
	}
	if _, ok := a.Change.(*SetOperators); ok {
		next.Succession = append(slices.Clip(g.Succession), a)
	}
	return next, Paid, nil
}

// Decline returns the state after an act that used up its version without effect.
func (g *Governance) Decline(a *Act) *Governance { return g.withVersionUsed(a, false) }

func (g *Governance) withVersionUsed(a *Act, tookEffect bool) *Governance {
	next, subject := *g, a.Change.Subject()
	at, found := g.findSubject(subject)
	next.Versions = withRow(g.Versions, at, found, SubjectVersion{subject, a.Version + 1, a.Digest(), tookEffect})
	return &next
}

// withRow returns a copy of a list in which a row is replaced or inserted.
func withRow[T any](list []T, at int, replace bool, row T) []T {
	rest := list[at:]
	if replace {
		rest = rest[1:]
	}
	return slices.Concat(list[:at], []T{row}, rest)
}

// Hash returns what the state root commits to.
func (g *Governance) Hash() Hash { return TagGovernance.Sum(g.Append(nil)) }

// Append appends the state.
func (g *Governance) Append(b []byte) []byte {
	b = appendSuccession(appendKeys(b, g.Operators), g.Succession)
	b = be.AppendUint32(be.AppendUint64(be.AppendUint64(b, uint64(g.Supply)), uint64(g.Reserve)), g.FreeAccountsPerDay)
	b = AppendCount(b, len(g.Issuers))
	for _, issuer := range g.Issuers {
		b = be.AppendUint64(be.AppendUint64(append(b, issuer.Address[:]...), uint64(issuer.Cap)), uint64(issuer.Outstanding))
	}
	b = AppendCount(b, len(g.Versions))
	for _, v := range g.Versions {
		b = be.AppendUint64(append(append(b, byte(len(v.Subject))), v.Subject...), v.Version)
		b = AppendBool(append(b, v.Last[:]...), v.TookEffect)
	}
	if g.Version(ComplianceSubject) > 0 { // So the state of a chain without compliance keys keeps its hash.
		b = appendKeys(b, g.Compliance)
	}
	if g.hasUnit() {
		b = be.AppendUint64(b, uint64(g.Unit))
	}
	if g.hasRecordLimit() {
		b = be.AppendUint64(b, uint64(g.RecordLimit))
	}
	return b
}

// Read reads what Append wrote. It checks only the form: a certified state root vouches for the rest.
func (g *Governance) Read(d *Decoder) {
	*g = Governance{Operators: readKeys(d), Succession: readSuccession(d)}
	g.Supply, g.Reserve, g.FreeAccountsPerDay = Amount(d.Uint64()), Amount(d.Uint64()), d.Uint32()
	for range d.Count(math.MaxInt32, len(Address{})+8+8) {
		var issuer Issuer
		d.Fill(issuer.Address[:])
		issuer.Cap, issuer.Outstanding = Amount(d.Uint64()), Amount(d.Uint64())
		g.Issuers = append(g.Issuers, issuer)
	}
	for range d.Count(math.MaxInt32, 1+8+len(Hash{})+1) {
		v := SubjectVersion{Subject: string(d.Take(int(d.Uint8()))), Version: d.Uint64()}
		d.Fill(v.Last[:])
		v.TookEffect = d.Bool()
		g.Versions = append(g.Versions, v)
	}
	if g.Version(ComplianceSubject) > 0 {
		g.Compliance = readKeys(d)
	}
	if g.hasUnit() {
		g.Unit = Amount(d.Uint64())
	}
	if g.hasRecordLimit() {
		g.RecordLimit = RecordLimit(d.Uint64())
	}
}

func appendSuccession(b []byte, succession []*Act) []byte {
	b = AppendCount(b, len(succession))
	for _, act := range succession {
		b = act.Append(b)
	}
	return b
}

// readSuccession stops at an act of another kind. Strangers can send proofs of epochs,
// and a list of edits takes 28 times as much memory as it has bytes.
func readSuccession(d *Decoder) (succession []*Act) {
	for count := d.Count(math.MaxInt32, approvalSize); count > 0 && !d.Failed(); count-- {
		act := new(Act)
		act.Read(d)
		d.Require(act.Kind() == "operators", "a succession with another kind of act")
		succession = append(succession, act)
	}
	return succession
}

// SetOperators replaces the operators' keys, when a company joins or leaves or a key is lost.
type SetOperators struct{ Operators []PublicKey }

// Subject implements Change.
func (*SetOperators) Subject() string { return "operators" }

// Describe implements Change.
func (c *SetOperators) Describe(string) string {
	text := fmt.Sprintf("Replace all the operators' keys with these %d. Any %d of them can then change anything:",
		len(c.Operators), (&Governance{Operators: c.Operators}).Threshold())
	for _, key := range c.Operators {
		text += fmt.Sprintf("\n  %#x", key[:])
	}
	return text
}

// Append implements Change.
func (c *SetOperators) Append(b []byte) []byte { return appendKeys(b, c.Operators) }

// Read implements Change.
func (c *SetOperators) Read(d *Decoder) {
	c.Operators = readKeys(d)
	d.Require(len(c.Operators) > 0, "no operators")
	d.Require(checkOperators(c.Operators) == nil, "an operator's key that is listed twice, or that nobody or anybody can sign for")
}

func (c *SetOperators) apply(g *Governance, _ Place) error {
	g.Operators = c.Operators
	return nil
}

// OperatorsAfter follows [Governance.Succession] from the genesis, and returns the operators that it ends with.
// It cannot tell whether later acts are missing.
func (n *Network) OperatorsAfter(succession []*Act) ([]PublicKey, error) {
	g := n.OpeningGovernance()
	for i, act := range succession {
		if act == nil || act.Chain != n.ID || act.Kind() != "operators" {
			return nil, fmt.Errorf("%w: act %d does not replace this chain's operators", ErrProof, i)
		}
		var err error
		if g, _, err = g.Execute(act, Place{}); err != nil {
			return nil, fmt.Errorf("change %d of the operators: %w", i, err)
		}
	}
	return g.Operators, nil
}

// Succeeds reports whether a succession begins with the same lists of operators as a known one. Being as long
// is not enough: operators who have been replaced can still sign a rival succession, which leads to keys of their own.
func Succeeds(succession, known []*Act) bool {
	return len(succession) >= len(known) && slices.EqualFunc(succession[:len(known)], known, func(a, b *Act) bool {
		return a != nil && bytes.Equal(a.Change.Append(nil), b.Change.Append(nil))
	})
}

// Appoint extends a succession by those of the appointments that follow it. They are signed acts that have replaced the operators, in order.
func Appoint(succession, appointments []*Act) []*Act {
	for _, act := range appointments {
		if act.Version == uint64(len(succession)) {
			succession = append(slices.Clip(succession), act)
		}
	}
	return succession
}

// SuccessionHash names a succession, byte for byte. That of an empty one is zero.
func SuccessionHash(succession []*Act) (sum Hash) {
	for _, act := range succession {
		sum = TagSuccession.Sum(sum[:], act.Append(nil))
	}
	return sum
}

// During returns the state with which a partial block of the committee begins. That differs in a new version, and after a restart
// from before a change of the operators: those who ordered the restart stay in office, although their act was undone.
func (g *Governance) During(c *Committee) *Governance {
	g = g.in(c.Version())
	if c == nil || !c.Restarted() || Succeeds(g.Succession, c.Proof.Succession) {
		return g
	}
	last := c.Proof.Succession[len(c.Proof.Succession)-1]
	next := g.withVersionUsed(last, true)
	next.Operators, next.Succession = last.Change.(*SetOperators).Operators, c.Proof.Succession
	return next
}

func checkOperators(keys []PublicKey) error {
	if len(keys) > MaxOperators {
		return fmt.Errorf("there can be at most %d operators, not %d", MaxOperators, len(keys))
	}
	sorted := slices.SortedFunc(slices.Values(keys), func(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) })
	if len(slices.Compact(sorted)) < len(keys) {
		return errors.New("one operator's key is listed twice")
	}
	for _, key := range keys {
		if err := key.Check(); err != nil {
			return err
		}
	}
	return nil
}

func appendKeys(b []byte, keys []PublicKey) []byte {
	b = AppendCount(b, len(keys))
	for _, key := range keys {
		b = append(b, key[:]...)
	}
	return b
}

func readKeys(d *Decoder) (keys []PublicKey) {
	for range d.Count(MaxOperators, len(PublicKey{})) {
		var key PublicKey
		d.Fill(key[:])
		keys = append(keys, key)
	}
	return keys
}
