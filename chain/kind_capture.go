package chain

import (
	"cmp"
	"errors"
	"slices"
)

const (
	captureCode = 3
	releaseCode = 4

	// holdNameSize counts a hold's id and its payer, with which the details of both kinds begin.
	holdNameSize = len(ID{}) + len(Address{})
)

// A capture's flags are a bit that keeps the hold open, and above it the count of raised parts.
const (
	captureKeepsOpen   = 1
	captureRaisedShift = 1
)

// A Capture holds the terms by which a hold's payee takes money of it. The payee signs, so it is
// the purchase's payer too. As in a [Sale], the purchase's amount is what the payee itself receives.
type Capture struct {
	// Hold is the id of the hold, and From is its payer.
	Hold ID      `json:"hold"`
	From Address `json:"from"`
	// Parts go to others than the payee. They include the hold's own: see [Hold.PartsOf].
	Parts []Part `json:"parts,omitempty"`
	// KeepOpen leaves the rest held for later captures, in place of releasing it.
	KeepOpen bool `json:"keep_open,omitzero"`
	// Raised counts the last of the Parts, which may exceed their due. The hold's other parts must get exactly
	// theirs, so a capture whose dues another has changed meanwhile is declined, and overpays nobody.
	// From version 4, a part that the hold lacks must be raised.
	Raised int `json:"raised,omitzero"`
	// Fence is the one that stands for the hold, or zero on a chain that has no fences.
	Fence Fence `json:"fence,omitzero"`
	// Held, unless it is zero, must be what is left of the hold. So a node that understates that gets a capture of all declined. It needs a Fence.
	Held Amount `json:"held,omitzero"`
}

var captureKind = Kind{
	Name: "capture", Code: captureCode, Right: MayCapture, MaxDetails: holdNameSize + 1 + maxPartsSize + 4 + 8,
	WellFormed: func(details string) bool {
		_, ok := readCapture(details)
		return ok
	},
	Allowed:  func(r Rules) bool { return r.Holds },
	Check:    checkCapture,
	CheckIn:  checkFenceIn,
	Spending: partsBeyondHold,
	Execute:  executeCapture,
	Reads:    appendCaptureReads,
	Describe: func(r *Receipt) string { return "capture of " + r.captureTerms().hold.String() },
	Leg: func(r *Receipt, i int) (Posting, bool) {
		terms := r.captureTerms()
		return terms.parts.leg(Posting{From: terms.from, To: r.Payee, Amount: r.Amount, Type: Captured}, i)
	},
}

// A release gives all that is left of a hold back to its payer. The hold's payee signs it, and its amount is zero.
var releaseKind = Kind{
	Name: "release", Code: releaseCode, Right: MayCapture, MaxDetails: holdNameSize + 4,
	WellFormed: func(details string) bool {
		_, ok := readRelease(details)
		return ok
	},
	CheckIn: checkFenceIn,
	Allowed: func(r Rules) bool { return r.Holds },
	Check: func(p *Purchase) error {
		if p.Amount != 0 {
			return errors.New("a release pays nothing, so its amount must be zero")
		}
		return checkHoldName(p)
	},
	Leg: func(r *Receipt, i int) (Posting, bool) {
		return Posting{From: r.captureTerms().from, To: r.Payee, Type: Noted}, i == 0
	},
	Execute:  executeCapture,
	Reads:    appendCaptureReads,
	Describe: func(r *Receipt) string { return "release of " + r.captureTerms().hold.String() },
}

// WithCapture turns a plain purchase, whose amount is all that is to be taken, into a capture.
func (p Purchase) WithCapture(c Capture) (_ Purchase, err error) {
	if p.Amount, err = leftAfter(c.Parts, p.Amount, 0); err != nil {
		return Purchase{}, err
	}
	if c.Raised < 0 || c.Raised > len(c.Parts) {
		return Purchase{}, errors.New("a capture can raise only parts that it has")
	}
	flags := byte(c.Raised) << captureRaisedShift
	if c.KeepOpen {
		flags |= captureKeepsOpen
	}
	data := appendParts(slices.Concat(c.Hold[:], c.From[:], []byte{flags}), c.Parts)
	if c.Fence != 0 {
		data = be.AppendUint64(c.Fence.append(data), uint64(c.Held))
	}
	return p.withDetails(&captureKind, data)
}

// WithRelease turns a plain purchase of nothing into the release of the hold that an account has placed.
func (p Purchase) WithRelease(hold ID, from Address) (Purchase, error) {
	return p.WithFencedRelease(hold, from, 0)
}

// WithFencedRelease is WithRelease with the fence that stands for the hold.
func (p Purchase) WithFencedRelease(hold ID, from Address, fence Fence) (Purchase, error) {
	return p.withDetails(&releaseKind, fence.append(append(hold[:], from[:]...)))
}

// IsCapture reports whether the purchase takes money of a hold.
func (p *Purchase) IsCapture() bool { return p.Details.code() == captureCode }

// IsRelease reports whether the purchase gives up a hold.
func (p *Purchase) IsRelease() bool { return p.Details.code() == releaseCode }

// Capture undoes WithCapture and WithRelease. It is zero for any other kind of purchase.
func (p *Purchase) Capture() Capture {
	terms := p.captureTerms()
	return Capture{Hold: terms.hold, From: terms.from, Parts: terms.parts.list(), KeepOpen: terms.keepOpen, Raised: terms.raised, Fence: terms.fence, Held: terms.held}
}

// Source returns the account whose money the purchase is about: its payer, or for a capture and a release the hold's.
func (p *Purchase) Source() Address {
	if p.IsCapture() || p.IsRelease() {
		return p.captureTerms().from
	}
	return p.Payer
}

// captureTerms are the details of a capture or a release, read without copying them.
type captureTerms struct {
	hold     ID
	from     Address
	keepOpen bool
	raised   int
	parts    encodedParts
	fence    Fence
	held     Amount
}

// exactAndRaised divides the parts into those that may not exceed their due, and those that may.
func (t *captureTerms) exactAndRaised() (exact, raised []Part) {
	parts := t.parts.list()
	first := len(parts) - t.raised
	return parts[:first:first], parts[first:]
}

// hasStrayPart reports whether a part is neither raised nor the hold's.
func (t *captureTerms) hasStrayPart(hold *Hold) bool {
	exact, _ := t.exactAndRaised()
	return slices.ContainsFunc(exact, func(part Part) bool { return !hold.hasPartFor(part) })
}

func (p *Purchase) captureTerms() (terms captureTerms) {
	if p.IsCapture() {
		terms, _ = readCapture(p.Details.Data())
	} else if p.IsRelease() {
		terms, _ = readRelease(p.Details.Data())
	}
	return terms
}

func readRelease(details string) (terms captureTerms, ok bool) {
	f := fields{rest: details}
	f.fill(terms.hold[:])
	terms.from, terms.fence = f.address(), f.lastFence()
	return terms, f.done()
}

func readCapture(details string) (terms captureTerms, ok bool) {
	f := fields{rest: details}
	f.fill(terms.hold[:])
	terms.from = f.address()
	flags := f.uint8()
	terms.keepOpen, terms.raised, terms.parts = flags&captureKeepsOpen != 0, int(flags>>captureRaisedShift), f.parts()
	if terms.fence = f.lastFence(); terms.fence != 0 {
		terms.held = Amount(f.uint64())
	}
	return terms, f.done() && terms.raised <= terms.parts.len()
}

func checkHoldName(p *Purchase) error {
	switch hold := p.captureTerms().hold; {
	case p.Payer != p.Payee:
		return errors.New("the payee of a hold is both the payer and the payee of its capture or release")
	case !hold.WellFormed() || hold.Expiry() == Never:
		return errors.New("that is not the id of a hold")
	}
	return nil
}

func checkCapture(p *Purchase) error {
	terms := p.captureTerms()
	if terms.keepOpen && p.Reference == "" {
		return errors.New("a capture that keeps its hold open needs a reference, which tells a retry from a second capture")
	}
	return cmp.Or(checkHoldName(p), checkPaidParts(p, terms.parts))
}

// namedHold returns the open hold that a capture or a release is about, if that is its signer's.
// One that names no fence must also name the hold's payer rightly.
func namedHold(l View, r *Receipt) (Hold, bool) {
	terms := r.captureTerms()
	record, found := l.Record(HoldKey(terms.hold))
	if !found {
		return Hold{}, false
	}
	hold, err := ReadHold(record)
	return hold, err == nil && (hold.Payer == terms.from || terms.fence != 0) && hold.Payee == r.Payee
}

// partsBeyondHold returns what a capture gives away of the payee's own money: its parts, less those that the hold demands.
func partsBeyondHold(state View, r *Receipt) []Part {
	hold, open := namedHold(state, r)
	if !open {
		return nil // It will move nothing.
	}
	terms := r.captureTerms()
	exact, raised := terms.exactAndRaised()
	others := slices.DeleteFunc(exact, hold.hasPartFor) // The hold's get their due, or the capture is declined.
	return append(others, partsBeyond(raised, hold.PartsOf(r.Total()))...)
}

func appendCaptureReads(keys []RecordKey, r *Receipt) []RecordKey {
	terms := r.captureTerms()
	return appendHoldReads(keys, terms.hold, terms.from)
}

// executeCapture also executes a release, which takes nothing and does not keep the hold open.
func executeCapture(l Ledger, r *Receipt) (Outcome, Reason) {
	terms := r.captureTerms()
	hold, open := namedHold(l, r)
	switch {
	case !open && l.Place().Slot <= terms.hold.Expiry().LastSlot() && !l.Settled(terms.hold):
		return Void, 0 // It has overtaken its hold. Its id stays unused, so it can be sent again.
	case !open:
		return Declined, HoldClosed
	}
	rules := l.Place().Committee.Version().Rules()
	if rules.FencesDeclines {
		if reason := barByFence(l, HoldFenceKey(hold.ID, hold.Payee), terms.fence); reason != 0 {
			return Declined, reason
		}
	}
	misread := terms.from != hold.Payer || terms.held != 0 && terms.held != hold.Held
	if misread || r.IsCapture() && hold.Fits(&r.Purchase) != nil || rules.OwnPartsAreRaised && terms.hasStrayPart(&hold) {
		return Declined, CaptureMismatch
	}
	taken := r.Total()
	if hold.Held -= taken; terms.keepOpen && hold.Held > 0 {
		hold.Captures = append(hold.Captures, PastCapture{r.ID, taken, nameOfCapture(r.Reference)})
		l.Put(hold.record(l.Buffer()))
	} else {
		l.Delete(HoldKey(hold.ID))
		l.Release(hold.Payer, hold.Held)
	}
	return l.Post()
}
