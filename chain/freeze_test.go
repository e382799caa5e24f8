package chain

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
)

var sampleOfficers = []PrivateKey{NewKey(seed(0xd1)), NewKey(seed(0xd2))}

// A court executes acts on one account's cases, on the state of the sample's genesis.
type court struct {
	*sample
	state *Governance
	Case
	at Place
}

func newCourt(s *sample) *court {
	return &court{s, s.network.OpeningGovernance(), Case{s.payer.Account(), "court 17/27"}, Place{Committee: &Committee{Protocol: LatestProtocol}}}
}

func (c *court) enact(change Change, keys ...PrivateKey) (act *Act, err error) {
	act = &Act{Chain: c.network.ID, Version: c.state.Version(change.Subject()), Deadline: 1_800_003_600, Change: change}
	for _, key := range keys {
		act.Approve(key)
	}
	c.state, _, err = c.state.Execute(act, c.at)
	return act, err
}

func (c *court) appoint() (*Act, error) {
	return c.enact(&SetCompliance{Keys: []PublicKey{sampleOfficers[0].Public(), sampleOfficers[1].Public()}}, sampleOperator)
}

func (s *sample) freezeVectors() object {
	c := newCourt(s)
	describe := func(act *Act) object {
		payment := act.Payment(2, 1_800_000_010)
		receipt := payment.Unexecuted()
		receipt.Outcome = Paid
		return object{"digest": act.Digest(), "encoded": Bytes(payment.Append(nil)), "receipt": receipt}
	}
	appointment := describe(must(c.appoint()))
	appointment["governance"] = object{"encoded": Bytes(c.state.Append(nil)), "hash": c.state.Hash()}
	var acts []object
	for i, change := range []Change{&Freeze{c.Case, true}, &Seize{Case: c.Case, To: Address{1}, Amount: 70 * Unit}, &Unfreeze{c.Case}} {
		acts = append(acts, describe(must(c.enact(change, sampleOfficers[:1+i%2]...))))
		acts[i]["freezes"], acts[i]["record"] = c.state.freezes(c.Case), Bytes(new(c.state.freezes(c.Case)).Append(nil))
	}
	return object{"keys": []object{keyVector(sampleOfficers[0]), keyVector(sampleOfficers[1])}, "appointment": appointment, "acts": acts}
}

func TestWhoMayFreezeAndSeize(t *testing.T) {
	c, one, both := newCourt(newSample()), sampleOfficers[:1], sampleOfficers
	other := Case{c.Account, "tax 4"}
	expect := func(want error, flags Flags, change Change, keys ...PrivateKey) {
		t.Helper()
		_, err := c.enact(change, keys...)
		if got := (&Freezes{Cases: c.state.cases}).Flags(); !errors.Is(err, want) || got != flags {
			t.Fatalf("got %v and the flags %d, want %v and %d", err, got, want, flags)
		}
	}
	expect(ErrUnauthorized, 0, &Freeze{Case: c.Case}, one...)
	must(c.appoint())
	expect(ErrUnauthorized, 0, new(SetCompliance), both...)
	expect(ErrUnauthorized, 0, &Freeze{Case: c.Case})
	expect(ErrUnauthorized, 0, &Freeze{Case: c.Case}, sampleOperator)
	expect(ErrActDeclined, 0, &Seize{Case: c.Case, To: Address{1}, Amount: 1}, both...)
	expect(nil, FrozenPaying, &Freeze{Case: c.Case}, one...)
	expect(ErrUnauthorized, FrozenPaying, &Unfreeze{c.Case}, c.payer)
	expect(ErrUnauthorized, FrozenPaying, &Seize{Case: c.Case, To: Address{1}, Amount: 1}, one...)
	expect(ErrUnauthorized, FrozenPaying, &Seize{Case: c.Case, To: Address{1}, Amount: 1}, one[0], c.payer)
	expect(ErrActDeclined, FrozenPaying, &Seize{Case: other, To: Address{1}, Amount: 1}, both...)
	expect(ErrActDeclined, FrozenPaying, &Unfreeze{other}, one...)
	expect(nil, FrozenPaying, &Seize{Case: c.Case, To: Address{1}, Amount: 1}, both...)
	expect(nil, FrozenPaying|FrozenReceiving, &Freeze{other, true}, one...)
	expect(nil, FrozenPaying|FrozenReceiving, &Unfreeze{c.Case}, one...)
	expect(nil, FrozenPaying, &Freeze{other, false}, one...)
	expect(nil, 0, &Unfreeze{other}, one...)
	for i := range MaxCases {
		expect(nil, FrozenPaying, &Freeze{Case: Case{c.Account, fmt.Sprint(i)}}, one...)
	}
	expect(ErrActDeclined, FrozenPaying, &Freeze{other, true}, one...)
	expect(nil, FrozenPaying, new(SetCompliance), sampleOperator)
	expect(ErrUnauthorized, FrozenPaying, &Unfreeze{Case{c.Account, "0"}}, one...)
}

func TestAnEarlierVersionHasNeitherComplianceNorP256(t *testing.T) {
	c := newCourt(newSample())
	c.at.Committee.Protocol = 2
	appointment, err := c.appoint()
	if !errors.Is(err, ErrUnauthorized) {
		t.Errorf("the appointment gives %v", err)
	}
	freeze, _ := c.enact(&Freeze{Case: c.Case})
	for i, p := range []Payment{*appointment.Payment(0, 1), *freeze.Payment(0, 1), must(secureChip.sign(Hash{}, sampleP256Key.Address())), must(usualPasskey.sign(Hash{}, sampleP256Key.Address()))} {
		if p.Admissible(2) == nil || p.Admissible(3) != nil {
			t.Errorf("payment %d gets %v in version 2, and %v in version 3", i, p.Admissible(2), p.Admissible(3))
		}
	}
}

func TestTheGovernanceStateKeepsItsComplianceKeys(t *testing.T) {
	c := newCourt(newSample())
	must(c.appoint())
	if read := must(Decode[Governance](c.state.Append(nil))); len(read.Compliance) != 2 || read.Hash() != c.state.Hash() {
		t.Errorf("read %+v", read)
	}
}

func FuzzFreezes(f *testing.F) {
	for _, act := range newSample().freezeVectors()["acts"].([]object) {
		f.Add([]byte(act["record"].(Bytes)))
		f.Add(act["receipt"].(Receipt).Act.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if freezes, err := ParseFreezes(Address{1}, encoded); err == nil && len(encoded) > 0 && !bytes.Equal(freezes.Append(nil), encoded) {
			t.Error("a record has a second encoding")
		}
		if act, err := Decode[Act](encoded); err == nil && !bytes.Equal(act.Append(nil), encoded) {
			t.Error("an act has a second encoding")
		}
	})
}

func TestASeizureTellsItsSignersWhetherItCountsAsARefund(t *testing.T) {
	for want, seized := range map[string]*SeizedPayment{"names no payment": nil, "counts as a refund": {}} {
		if got := (&Seize{Amount: 1, Refund: seized}).Describe("EUR"); !strings.Contains(got, want) {
			t.Errorf("%q does not say that it %s", got, want)
		}
	}
}
