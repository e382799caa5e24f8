package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxSeatAddress is the most bytes of a validator's address.
const maxSeatAddress = 100

// A Seat is one validator's place in a committee. Its index is the validator's number, and that of its lane.
type Seat struct {
	// Key is zero if the seat is vacant.
	Key PublicKey `json:"key"`
	// Address is where the other validators reach it, as host:port. It is empty
	// for a validator of the genesis that has never moved, whose address is in each node's configuration.
	Address string `json:"address,omitempty"`
}

// A Committee is the validators of one epoch. It never changes.
type Committee struct {
	Epoch    Epoch
	Protocol Protocol
	// OldestClient is the lowest version that a client must implement to be served. It never falls.
	OldestClient Protocol
	// Seats never gets shorter from one epoch to the next, so that validators keep their numbers.
	Seats []Seat
	// Base is the last partial block before the epoch. That of epoch 0 is the origin.
	Base Header
	// Proof is nil for epoch 0.
	Proof *EpochProof
	// GuardedFrom is the slot after the last that lacked [Rules.RequestsPaidOnce] in an earlier epoch, or zero.
	GuardedFrom Slot
	// CountedFrom is the slot after the last that lacked [Rules.CapsRefunds] in an earlier epoch or an ended chain, or zero.
	CountedFrom Slot

	members int
	// inherited is the chain's [Genesis.InheritedSlot].
	inherited Slot
	// branch is what its votes name in place of the chain id, or zero.
	branch Hash
}

// Size returns the number of seats, vacant ones included. It is the length of any list that is indexed by validator.
func (c *Committee) Size() int { return len(c.Seats) }

// Members returns the number of validators.
func (c *Committee) Members() int { return c.members }

// Quorum returns the smallest majority.
func (c *Committee) Quorum() int { return c.members/2 + 1 }

// Minority returns the most validators that a majority can leave out. Any larger set shares a member with every majority.
func (c *Committee) Minority() int { return c.members - c.Quorum() }

// Has reports whether v is one of the validators.
func (c *Committee) Has(v Validator) bool { return c.Key(v) != PublicKey{} }

// Key returns a validator's key, or zero if there is no such validator.
func (c *Committee) Key(v Validator) PublicKey {
	if int(v) >= len(c.Seats) {
		return PublicKey{}
	}
	return c.Seats[v].Key
}

// Voters returns the validators, in rising order.
func (c *Committee) Voters() (voters []Validator) {
	for v := range Validator(len(c.Seats)) {
		if c.Has(v) {
			voters = append(voters, v)
		}
	}
	return voters
}

// SeatOf returns the validator that has a key.
func (c *Committee) SeatOf(key PublicKey) (v Validator, ok bool) {
	i := slices.IndexFunc(c.Seats, func(s Seat) bool { return s.Key == key })
	return Validator(i), i >= 0 && key != PublicKey{}
}

// KeysKept counts the validators that have the same key in other seats.
func (c *Committee) KeysKept(next []Seat) (kept int) {
	for v, seat := range next {
		if c.Has(Validator(v)) && c.Key(Validator(v)) == seat.Key {
			kept++
		}
	}
	return kept
}

// BegunBy returns the digest of the act that began the epoch, or zero for epoch 0.
func (c *Committee) BegunBy() Hash {
	if c.Proof == nil {
		return Hash{}
	}
	return c.Proof.Act.Digest()
}

// Restarted reports whether the operators began the epoch without the chain's help.
func (c *Committee) Restarted() bool { return c.Proof != nil && c.Proof.isRestart() }

// Forced reports whether they did so by a restart that accepts a loss.
func (c *Committee) Forced() bool { return c.Proof != nil && c.Proof.Forced() }

// VoteScope returns what the epoch's votes name besides their ballot: see [Ballot.Digest].
//
// Another branch may have an epoch with a restart's number and keys, and its votes must not show that the restart has begun.
// So from version 2 of the protocol it is the digest of the restart, which covers the chain id.
func (c *Committee) VoteScope(chain Hash) Hash { return cmp.Or(c.branch, chain) }

// prepare derives the unexported fields.
func (c *Committee) prepare() {
	if c.Restarted() && c.Protocol.Rules().VotesNameRestarts {
		c.branch = c.BegunBy()
	}
	c.members = 0
	for i := range c.Seats {
		if c.Has(Validator(i)) {
			c.members++
		}
	}
}

// An EditKind says what an Edit does. The values are part of the protocol.
type EditKind uint8

// The kinds of edit.
const (
	// AddValidator fills a vacant seat, or the one after the last. It has a key and an address.
	AddValidator EditKind = iota + 1
	RemoveValidator
	// RekeyValidator has a key, and MoveValidator an address.
	RekeyValidator
	MoveValidator
)

// An Edit is one change to one seat.
type Edit struct {
	Kind      EditKind
	Validator Validator
	Key       PublicKey
	Address   string
}

func (e *Edit) hasKey() bool     { return e.Kind == AddValidator || e.Kind == RekeyValidator }
func (e *Edit) hasAddress() bool { return e.Kind == AddValidator || e.Kind == MoveValidator }

func (e *Edit) describe() string {
	switch e.Kind {
	case AddValidator:
		return fmt.Sprintf("Add validator %d, with the key %#x, at %s.", e.Validator, e.Key[:], e.Address)
	case RemoveValidator:
		return fmt.Sprintf("Remove validator %d.", e.Validator)
	case RekeyValidator:
		return fmt.Sprintf("Replace the key of validator %d with %#x.", e.Validator, e.Key[:])
	default:
		return fmt.Sprintf("Change the address of validator %d to %s.", e.Validator, e.Address)
	}
}

func (e *Edit) append(b []byte) []byte {
	if b = append(b, byte(e.Kind), byte(e.Validator)); e.hasKey() {
		b = append(b, e.Key[:]...)
	}
	if e.hasAddress() {
		b = append(append(b, byte(len(e.Address))), e.Address...)
	}
	return b
}

func (e *Edit) read(d *Decoder) {
	e.Kind, e.Validator = EditKind(d.Uint8()), readValidator(d)
	d.Require(e.Kind >= AddValidator && e.Kind <= MoveValidator, "unknown kind of edit")
	if e.hasKey() {
		d.Fill(e.Key[:])
	}
	if e.hasAddress() {
		e.Address = string(d.Take(int(d.Uint8())))
		d.Require(printableAddress(e.Address), "a validator's address is 1 to 100 printable ASCII characters, without spaces")
	}
}

func printableAddress(address string) bool {
	return address != "" && len(address) <= maxSeatAddress && !strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' })
}

// applyTo makes the edit in a list of seats, which it may change.
func (e *Edit) applyTo(seats []Seat) ([]Seat, error) {
	if e.Kind == AddValidator && int(e.Validator) == len(seats) {
		seats = append(seats, Seat{})
	}
	filled := int(e.Validator) < len(seats) && seats[e.Validator].Key != PublicKey{}
	switch {
	case e.Kind == AddValidator && (filled || int(e.Validator) >= len(seats)):
		return nil, fmt.Errorf("a new validator takes a vacant number or the next one, which is %d, and not %d", len(seats), e.Validator)
	case e.Kind != AddValidator && !filled:
		return nil, fmt.Errorf("there is no validator %d", e.Validator)
	case e.hasKey() && (e.Key.Check() != nil || slices.ContainsFunc(seats, func(s Seat) bool { return s.Key == e.Key })):
		return nil, fmt.Errorf("the key %#x is one that nobody or anybody can sign for, or is already a validator's", e.Key[:])
	}
	seat := &seats[e.Validator]
	if e.Kind == RemoveValidator {
		*seat = Seat{}
	}
	if e.hasKey() {
		seat.Key = e.Key
	}
	if e.hasAddress() {
		seat.Address = e.Address
	}
	return seats, nil
}

// A NewEpoch is what the operators decide about an epoch: how its committee differs from the one before.
type NewEpoch struct {
	Epoch    Epoch
	Protocol Protocol
	// OldestClient, unless it is 0, becomes [Committee.OldestClient].
	OldestClient Protocol
	// Succession is the [SuccessionHash] of the operators who decide. Most operators outlast a change of
	// their list, so without it anyone could put an earlier or a later succession into the epoch's proof.
	Succession Hash
	// Edits are made in order.
	Edits []Edit
}

// Seats returns the seats that the edits lead to from a committee, or why the epoch cannot follow it.
func (e *NewEpoch) Seats(previous *Committee) (seats []Seat, err error) {
	if e.Epoch <= previous.Epoch {
		return nil, fmt.Errorf("it would begin epoch %d, but the chain has reached epoch %d", e.Epoch, previous.Epoch)
	}
	if e.Protocol < previous.Protocol {
		return nil, fmt.Errorf("the protocol's version is %d, and cannot go back to %d", previous.Protocol, e.Protocol)
	}
	if err := checkVersions(e.Protocol, e.OldestClient); err != nil {
		return nil, err
	}
	if oldest := e.oldestClientAfter(previous); oldest < previous.OldestClient {
		return nil, fmt.Errorf("the oldest client is of version %d, and cannot go back to %d", previous.OldestClient, oldest)
	}
	seats = slices.Clone(previous.Seats)
	for i := range e.Edits {
		if seats, err = e.Edits[i].applyTo(seats); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(seats, func(s Seat) bool { return s.Key != PublicKey{} }) {
		return nil, errors.New("it would leave no validator")
	}
	return seats, nil
}

// Touches reports whether an edit of this kind names the validator.
func (e *NewEpoch) Touches(v Validator, kinds ...EditKind) bool {
	return slices.ContainsFunc(e.Edits, func(edit Edit) bool { return edit.Validator == v && slices.Contains(kinds, edit.Kind) })
}

// DescribeProtocol returns the line of an act's description that names the version. The act alone does not show whether that is a switch.
func (e *NewEpoch) DescribeProtocol() string {
	return fmt.Sprintf("\n  That epoch is in version %d of the protocol.", e.Protocol)
}

// describeEdits ends with the sentence about the validators that no edit names.
func (e *NewEpoch) describeEdits(others string) string {
	text := e.DescribeProtocol()
	if e.OldestClient != 0 {
		text += fmt.Sprintf("\n  It serves only clients of version %d or later.", e.OldestClient)
	}
	for i := range e.Edits {
		text += "\n  " + e.Edits[i].describe()
	}
	text += "\n  " + others
	if e.Succession != (Hash{}) {
		text += fmt.Sprintf("\n  The operators have been replaced since the genesis. The hash of their succession is %v.", e.Succession)
	}
	return text
}

// Append appends the decision.
func (e *NewEpoch) Append(b []byte) []byte {
	b = be.AppendUint32(be.AppendUint32(b, uint32(e.Epoch)), packVersions(e.Protocol, e.OldestClient))
	b = AppendCount(append(b, e.Succession[:]...), len(e.Edits))
	for i := range e.Edits {
		b = e.Edits[i].append(b)
	}
	return b
}

// Read reads what Append wrote.
func (e *NewEpoch) Read(d *Decoder) {
	e.Epoch, e.Edits = Epoch(d.Uint32()), nil
	e.Protocol, e.OldestClient = unpackVersions(d.Uint32())
	d.Fill(e.Succession[:])
	d.Require(e.Epoch <= MaxEpoch, "no such epoch")
	for range d.Count(2*MaxValidators, 2) {
		var edit Edit
		edit.read(d)
		e.Edits = append(e.Edits, edit)
	}
}

// SetValidators is the Change that ends an epoch, with the block that it executes in.
type SetValidators struct {
	NewEpoch
	// Follows is the [Committee.BegunBy] of the epoch that it ends. So it is valid on one branch only, and not on one that a restart has left.
	Follows Hash
	// Overrules, unless it is 0, was the operators' choice of this branch over a forced restart on another: see [Network.Overrules].
	Overrules Epoch
	// AllowHalt has a lane take the act whatever its [Readiness], and does all that EndSealing does. Execution ignores it.
	AllowHalt bool
	// GiveUpHistory has a lane take the act even if it removes the last holder of some blocks. Execution ignores it too.
	GiveUpHistory bool
	// EndSealing has a lane take the act even if too few validators can sign the [Handover]. It needs [Rules.NamesEndOfSealing].
	EndSealing bool
}

// The bits of the byte that says which of a lane's checks a SetValidators waives.
const (
	waivesReadiness = 1 << iota
	waivesHistory
	waivesSealing
)

// Append implements Change.
func (c *SetValidators) Append(b []byte) []byte {
	var waivers byte
	if c.AllowHalt {
		waivers |= waivesReadiness
	}
	if c.GiveUpHistory {
		waivers |= waivesHistory
	}
	if c.EndSealing {
		waivers |= waivesSealing
	}
	return append(be.AppendUint32(append(c.NewEpoch.Append(b), c.Follows[:]...), uint32(c.Overrules)), waivers)
}

// Read implements Change.
func (c *SetValidators) Read(d *Decoder) {
	c.NewEpoch.Read(d)
	d.Fill(c.Follows[:])
	c.Overrules = Epoch(d.Uint32())
	waivers := d.Uint8()
	c.AllowHalt, c.GiveUpHistory, c.EndSealing = waivers&waivesReadiness != 0, waivers&waivesHistory != 0, waivers&waivesSealing != 0
	d.Require(waivers <= waivesReadiness|waivesHistory|waivesSealing, "it waives an unknown check")
	d.Require(c.Overrules <= c.Epoch, "it overrules an epoch beyond its own")
}

// Subject implements Change.
func (*SetValidators) Subject() string { return "validators" }

// Describe implements Change.
func (c *SetValidators) Describe(string) string {
	text := fmt.Sprintf("Change the validators of the running chain, and so begin epoch %d:%s", c.Epoch, c.describeEdits("Every other validator stays as it is."))
	if c.Follows != (Hash{}) {
		text += fmt.Sprintf("\n  It is valid only in the epoch that the act %v began.", c.Follows)
	}
	if c.Overrules != 0 {
		text += fmt.Sprintf("\n  OVERRULE EVERY RESTART INTO EPOCH %d OR AN EARLIER ONE that this branch does not have. Nodes that follow one stop, and whatever was paid there is undone.", c.Overrules)
	}
	if c.AllowHalt {
		text += "\n  DO THIS EVEN IF NO MAJORITY OF THE NEW VALIDATORS IS READY. The chain then halts until one is, and if newcomers and lost disks are then a majority, until all are in touch and an operator resumes it."
	}
	if c.AllowHalt || c.EndSealing {
		text += "\n  DO THIS EVEN IF TOO FEW VALIDATORS CAN HAND THE SEALING OVER. Nothing is then sealed until they do, or until the operators sign a waiver and each client names it."
	}
	if c.GiveUpHistory {
		text += "\n  DO THIS EVEN IF NO VALIDATOR THAT STAYS HOLDS THE HISTORY OF THOSE THAT ARE REMOVED. Old blocks may then be lost for good."
	}
	return text
}

// Seats is like [NewEpoch.Seats], with the rules that keep a running chain going.
func (c *SetValidators) Seats(previous *Committee) ([]Seat, error) {
	if c.Follows != previous.BegunBy() {
		return nil, fmt.Errorf("it was drafted for another epoch or branch than epoch %d of this chain; draft it again", previous.Epoch)
	}
	removed := 0
	for _, v := range previous.Voters() {
		if c.Touches(v, RemoveValidator) {
			removed++
		}
	}
	// Only a majority is sure to hold the epoch's last block, and the next committee must get it from one of its own.
	if removed >= previous.Quorum() {
		return nil, fmt.Errorf("it would remove %d of %d validators at once; remove fewer than %d in each step", removed, previous.Members(), previous.Quorum())
	}
	seats, err := c.NewEpoch.Seats(previous)
	next := 0
	for _, seat := range seats {
		if seat.Key != (PublicKey{}) {
			next++
		}
	}
	// A newcomer's disk is empty, and it votes only on the word of more than a minority who have theirs.
	if staying := previous.Members() - removed; next > 2*staying {
		return nil, fmt.Errorf("only %d of the next %d validators would have the chain on their disks, and at least half must; add fewer in each step", staying, next)
	}
	return seats, err
}

func (c *SetValidators) apply(g *Governance, at Place) error {
	if at.Committee == nil || g.Ending(at.Committee.Epoch) != nil {
		return errors.New("another change of the validators is ending this epoch")
	}
	if c.Succession != SuccessionHash(g.Succession) {
		return errors.New("the operators have changed since it was drafted; draft it again")
	}
	_, err := c.Seats(at.Committee)
	g.validators = c
	return err
}

// Ending returns the change that has executed in this epoch, or nil. With it, the open block is the epoch's last.
func (g *Governance) Ending(current Epoch) *SetValidators {
	if g.validators != nil && g.validators.Epoch > current {
		return g.validators
	}
	return nil
}

// ErrForced refuses a restart that accepts a loss, in a version that allows none.
var ErrForced = errors.New("a restart can no longer be forced. To accept a loss, end the chain and begin a successor: see docs/recovery.md")

// ErrNoRestarts refuses a new restart.
var ErrNoRestarts = errors.New("the chain can no longer be restarted. Change the validators, or end the chain and begin a successor: see docs/recovery.md")

// Restart is the Change that, before [Rules.NoRestarts], began an epoch without the chain's help. Past ones are verified, and
// no validator consents to another. It never enters a block, so its act's version and deadline mean nothing.
type Restart struct {
	NewEpoch
	// After is the last partial block that is kept. The edits apply to the committee of its epoch.
	After Position
	// Term is the latest term of the log that ends there. A validator whose own log is further, by [Ballot.Compare], does not consent.
	Term Term
	// Certified is the latest partial block up to After that is known to have a majority's votes. The zero value stands for After.
	Certified Ballot
	// Submitter is the key without which the act cannot be used. It passes through many hands while it is signed, and has no deadline.
	Submitter PublicKey
	// AcceptLoss marks a forced restart, which may have undone final payments.
	// Any other restart must keep a majority of that committee's keys, whose validators consent only if nothing beyond After can have been locked.
	AcceptLoss bool
}

// Seats is like [NewEpoch.Seats], but an ordinary restart must keep a majority.
func (c *Restart) Seats(previous *Committee) ([]Seat, error) {
	seats, err := c.NewEpoch.Seats(previous)
	switch kept := previous.KeysKept(seats); {
	case err != nil:
	case previous.Protocol.Rules().NoRestarts:
		return nil, ErrNoRestarts
	case c.AcceptLoss && c.Protocol.Rules().OneHistory:
		return nil, ErrForced
	case kept < previous.Quorum() && !c.AcceptLoss:
		return nil, fmt.Errorf("it keeps the keys of only %d of %d validators, which is no majority", kept, previous.Members())
	}
	return seats, err
}

// Subject implements Change.
func (*Restart) Subject() string { return "restart" }

// Describe implements Change.
func (c *Restart) Describe(string) string {
	risk := "It is an ordinary restart: it undoes nothing that was locked, and every node that has locked more refuses it."
	if c.AcceptLoss {
		risk = "IT IS FORCED, AND ACCEPTS A LOSS. Every payment and act after it, or on another branch, is undone, even if it was final.\n" +
			"On its branch, that can only be what none of the validators that it keeps has voted for.\n" +
			"The validators that it removes or gives new keys MUST NEVER RUN AGAIN with their old keys: they could finalize other payments."
	}
	return fmt.Sprintf("RESTART THE CHAIN after partial block %d (block %d, part %d), whose hash is %v, as of term %d.\n"+
		"That is in epoch %d. DO NOT SIGN if a later one has begun: that would make a second chain.\n%s\n"+
		"Only the holder of the key %#x can submit it, and only while the validators that it keeps have not voted beyond that partial block. It begins epoch %d:%s",
		c.After.Seq, c.After.Block, c.After.Part, c.After.Hash, c.Term, c.Term.Epoch(), risk, c.Submitter[:], c.Epoch,
		c.describeEdits("Every other validator is AS IT WAS AT THAT PARTIAL BLOCK. A key that was removed or replaced since then gets its seat back, unless that change is listed above."))
}

// Append implements Change.
func (c *Restart) Append(b []byte) []byte {
	b = be.AppendUint64(c.After.append(c.NewEpoch.Append(b)), uint64(c.Term))
	return AppendBool(append(c.Certified.Append(b), c.Submitter[:]...), c.AcceptLoss)
}

// Read implements Change.
func (c *Restart) Read(d *Decoder) {
	c.NewEpoch.Read(d)
	c.After.read(d)
	c.Term = ReadTerm(d)
	c.Certified.Read(d)
	d.Fill(c.Submitter[:])
	c.AcceptLoss = d.Bool()
}

func (*Restart) apply(*Governance, Place) error {
	return errors.New("a restart never enters a block")
}

// ChangesValidators reports whether the payment wraps a SetValidators.
func (p *Payment) ChangesValidators() bool {
	if p.Act == nil {
		return false
	}
	_, changes := p.Act.Change.(*SetValidators)
	return changes
}
