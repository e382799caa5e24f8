package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"testing"
)

// A council is a network's operators, an issuer, and the state that their acts have left.
type council struct {
	t         *testing.T
	network   *Network
	operators []PrivateKey
	issuer    PrivateKey
	state     *Governance
}

func newCouncil(t *testing.T, operators int) *council {
	c := &council{t: t, issuer: NewKey(seed(0xee))}
	g := Genesis{Validators: []PublicKey{NewKey(seed(0xff)).Public()}, Supply: 50}
	for i := range operators {
		c.operators = append(c.operators, NewKey(seed(byte(i))))
		g.Operators = append(g.Operators, c.operators[i].Public())
	}
	c.network = must(NewNetwork(g))
	c.state = g.OpeningGovernance()
	return c
}

func (c *council) address() Address { return c.issuer.Public().Address() }

func (c *council) act(version uint64, change Change, keys ...PrivateKey) *Act {
	act := &Act{Chain: c.network.ID, Version: version, Deadline: 100, Change: change}
	for _, key := range keys {
		act.Approve(key)
	}
	return act
}

func (c *council) expect(act *Act, outcome Outcome, reason error) {
	c.t.Helper()
	before, encoded := c.state, c.state.Append(nil)
	next, got, err := before.Execute(act, Place{Slot: 199})
	if got != outcome || !errors.Is(err, reason) {
		c.t.Fatalf("the act is %v (%v), want %v (%v)", got, err, outcome, reason)
	}
	if !bytes.Equal(before.Append(nil), encoded) || outcome.Settles() == (next.Hash() == before.Hash()) {
		c.t.Fatalf("an act that is %v must leave the old state alone, and give a new one only if it settles", outcome)
	}
	if c.state = must(Decode[Governance](next.Append(nil))); !reflect.DeepEqual(c.state, next) {
		c.t.Fatalf("%+v decodes as %+v", next, c.state)
	}
}

func TestAnActNeedsMoreThanTwoThirdsOfTheOperators(t *testing.T) {
	for operators, needed := range map[int]int{1: 1, 3: 3, 4: 3, 6: 5, 40: 27} {
		c, change := newCouncil(t, operators), &SetReserve{Reserve: 1}
		c.expect(c.act(0, change, c.operators[:needed-1]...), Void, ErrUnauthorized)
		c.expect(c.act(0, change, c.operators[:needed]...), Paid, nil)
	}
	c := newCouncil(t, 0)
	c.expect(c.act(0, &SetReserve{}), Void, ErrUnauthorized)
}

func TestWrongSignaturesAuthoriseNothing(t *testing.T) {
	c, change := newCouncil(t, 4), &SetReserve{Reserve: 1}
	c.expect(c.act(0, change, c.operators[0], c.operators[1], c.issuer), Void, ErrUnauthorized)

	repeated := c.act(0, change, c.operators[:2]...)
	repeated.Approvals = append(repeated.Approvals, repeated.Approvals[1])
	c.expect(repeated, Void, ErrUnauthorized)
	if _, err := Decode[Act](repeated.Append(nil)); !errors.Is(err, ErrMalformed) {
		t.Errorf("a repeated approval decodes: %v", err)
	}

	for _, alter := range []func(*Act){
		func(a *Act) { a.Change = &SetReserve{Reserve: 2} },
		func(a *Act) { a.Deadline++ },
		func(a *Act) { a.Chain[0]++ },
	} {
		altered := c.act(0, change, c.operators...)
		alter(altered)
		c.expect(altered, Void, ErrSignature)
		if err := c.act(0, change).Combine(altered); err == nil {
			t.Error("two different acts were combined")
		}
	}
}

func TestAnActTakesEffectOnce(t *testing.T) {
	c := newCouncil(t, 1)
	reserve := func(version uint64, amount Amount) *Act {
		return c.act(version, &SetReserve{Reserve: amount}, c.operators...)
	}
	c.expect(reserve(1, 6), Void, ErrActEarly)
	c.expect(reserve(0, 5), Paid, nil)
	c.expect(reserve(0, 5), Void, ErrActRepeated)
	c.expect(reserve(0, 7), Void, ErrActSuperseded)
	c.expect(reserve(1, 6), Paid, nil)
	c.expect(reserve(0, 5), Void, ErrActVersionUsed)

	late := &Act{Chain: c.network.ID, Version: 2, Deadline: 99, Change: &SetReserve{}}
	late.Approve(c.operators[0])
	c.expect(late, Void, ErrActLate)
}

func TestAnIssuerStaysWithinItsCap(t *testing.T) {
	c := newCouncil(t, 1)
	issue := func(version uint64, amount Amount, keys ...PrivateKey) *Act {
		return c.act(version, &Issue{Issuer: c.address(), To: Address{1}, Amount: amount}, keys...)
	}
	redeem := func(version uint64, amount Amount) *Act {
		return c.act(version, &Redeem{Issuer: c.address(), Amount: amount}, c.issuer)
	}
	setCap := func(version uint64, amount Amount) {
		c.expect(c.act(version, &SetCap{Issuer: c.address(), Cap: amount}, c.operators...), Paid, nil)
	}
	c.expect(issue(0, 1, c.issuer), Void, ErrUnauthorized)
	c.expect(c.act(0, &SetCap{Issuer: c.address(), Cap: 10}, c.issuer), Void, ErrUnauthorized)
	setCap(0, 10)
	c.expect(issue(0, 1), Void, ErrUnauthorized)
	c.expect(issue(0, 1, c.operators...), Void, ErrUnauthorized)
	c.expect(issue(0, 10, c.issuer), Paid, nil)
	c.expect(issue(1, 1, c.issuer), Declined, ErrActDeclined)
	c.expect(redeem(2, 11), Declined, ErrActDeclined)
	c.expect(redeem(3, 4), Paid, nil)
	setCap(1, 5) // below what is outstanding
	c.expect(issue(4, 1, c.issuer), Declined, ErrActDeclined)
	setCap(2, math.MaxUint64)
	c.expect(issue(4, 1, c.issuer), Void, ErrActDeclined) // A higher cap does not revive it.
	c.expect(issue(5, math.MaxUint64-6, c.issuer), Declined, ErrActDeclined)
	if issuer, _ := c.state.Issuer(c.address()); c.state.Supply != 56 || issuer.Outstanding != 6 || c.state.Ceiling() != math.MaxUint64 {
		t.Errorf("the state is %+v", c.state)
	}
}

func TestReplacedOperatorsHaveNoSay(t *testing.T) {
	c, heir := newCouncil(t, 4), NewKey(seed(0x77))
	c.expect(c.act(0, &SetOperators{Operators: []PublicKey{heir.Public()}}, c.operators[1:]...), Paid, nil)
	c.expect(c.act(0, &SetReserve{}, c.operators...), Void, ErrUnauthorized)
	c.expect(c.act(0, &SetReserve{}, heir), Paid, nil)
	if got, err := c.network.OperatorsAfter(c.state.Succession); err != nil || !reflect.DeepEqual(got, c.state.Operators) {
		t.Errorf("the succession leads to %x (%v)", got, err)
	}
	coup := c.act(1, &SetOperators{Operators: c.network.Operators}, c.operators...)
	if _, err := c.network.OperatorsAfter(append(c.state.Succession, coup)); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("the old operators came back: %v", err)
	}
}

func sampleActs(c *council) (acts []*Act) {
	for _, change := range []Change{
		&Issue{Issuer: c.address(), To: Address{1}, Amount: 3, Reference: "wire"}, &Redeem{Issuer: c.address(), Amount: 2},
		&SetCap{Issuer: c.address(), Cap: 9}, &SetReserve{Reserve: 1}, &SetOperators{Operators: c.network.Operators},
	} {
		acts = append(acts, c.act(7, change, c.operators...))
	}
	return acts
}

func TestAReceiptIsBoundToItsAct(t *testing.T) {
	c := newCouncil(t, MaxOperators)
	for _, act := range sampleActs(c) {
		payment := act.Payment(3, 50)
		if got := must(Decode[Payment](payment.Append(nil))); !reflect.DeepEqual(got, payment) || !got.Verify() {
			t.Errorf("%s does not survive its encoding", act.Kind())
		}
		sent, receipt := payment.Unexecuted(), Receipt{}
		sent.Outcome = Paid
		if err := json.Unmarshal(must(json.Marshal(sent)), &receipt); err != nil || !receipt.Consistent(c.network.ID) {
			t.Errorf("%s does not survive JSON: %v", act.Kind(), err)
		}
		richer, stripped, other := receipt, receipt, receipt
		richer.Amount++
		stripped.Act, other.Act = nil, c.act(8, act.Change, c.operators...)
		if richer.Consistent(c.network.ID) || stripped.Consistent(c.network.ID) || other.Consistent(c.network.ID) {
			t.Errorf("the receipt of %s can be altered", act.Kind())
		}
	}
}

func FuzzAct(f *testing.F) {
	c := newCouncil(nil, 2)
	for _, act := range sampleActs(c) {
		f.Add(act.Payment(0, 50).Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Decode[Payment](data)
		if err != nil || p.Act == nil {
			return
		}
		if !bytes.Equal(p.Append(nil), data) || p.Act.Change.Describe("XTS") == "" {
			t.Fatal("an act has two encodings, or no description")
		}
		_, _, _ = c.state.Execute(p.Act, Place{})
	})
}

func TestASuccessionHoldsOnlyChangesOfTheOperators(t *testing.T) {
	for change, valid := range map[Change]bool{&SetOperators{Operators: []PublicKey{sampleOperator.Public()}}: true, new(SetValidators): false} {
		state := Governance{Succession: []*Act{{Change: change, Approvals: make([]Approval, 1)}}}
		if _, err := Decode[Governance](state.Append(nil)); (err == nil) != valid {
			t.Errorf("with a %T: %v", change, err)
		}
	}
}
