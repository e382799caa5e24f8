package chain

import (
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestOnlyAGenesisWithAUnitHasAnotherIDAndState(t *testing.T) {
	plain := Genesis{Name: "a", Validators: []PublicKey{NewKey([32]byte{1}).Public()}, BeginsIn: LatestProtocol}.WithFile(Hash{1})
	cents := plain
	cents.Unit = Unit / 100
	if _, err := NewNetwork(cents); err == nil {
		t.Error("a unit that the chain id does not cover was accepted")
	}
	cents = cents.WithFile(Hash{1})
	if _, err := NewNetwork(cents); err != nil || cents.AccountsHash == plain.AccountsHash {
		t.Errorf("the unit left the accounts' hash as it was, or: %v", err)
	}
	if _, err := NewNetwork(cents.InVersion(2)); err == nil {
		t.Error("version 2 took a unit")
	}
	for _, g := range []Genesis{plain, cents} {
		var read Governance
		d := NewDecoder(g.OpeningGovernance().Append(nil))
		if read.Read(d); d.Finish() != nil || read.Unit != g.Unit || read.Version(UnitSubject) != 0 {
			t.Errorf("the unit %v came back as %+v", g.Unit, read)
		}
	}
	act := &Act{Deadline: Never - 1, Change: &SetUnit{Unit}}
	if act.AllowedBy(Protocol(2).Rules()) || !act.AllowedBy(Protocol(3).Rules()) {
		t.Error("the act belongs to version 3")
	}
}

func TestTheCapturesOfAHoldPayItsPartsInWholeUnits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unit := rapid.SampledFrom(smallestUnits[1:]).Draw(t, "unit")
		some := func(most Amount) Amount {
			return unit * Amount(rapid.Uint64Range(1, uint64(most/unit)).Draw(t, "units"))
		}
		parts := []Part{{Address{1}, some(300 * unit)}, {Address{2}, some(300 * unit)}}
		price := parts[0].Amount + parts[1].Amount + some(3000*unit)
		hold, err := ReadHold((&Hold{Amount: price, Held: price, Parts: parts, Unit: unit}).record(nil))
		if err != nil || !errors.Is(hold.Fits(&Purchase{Amount: unit + 1}), ErrOddCapture) {
			t.Fatalf("an odd capture fits %+v: %v", hold, err)
		}
		paid := map[Address]Amount{}
		for hold.Held > 0 {
			taken := some(hold.Held)
			for _, due := range hold.PartsOf(taken) {
				if paid[due.Payee] += due.Amount; due.Amount%unit != 0 {
					t.Fatalf("%v is due of %v", due.Amount, taken)
				}
			}
			hold.Held -= taken
		}
		if paid[Address{1}] != parts[0].Amount || paid[Address{2}] != parts[1].Amount {
			t.Fatalf("the parts %v got %v", parts, paid)
		}
	})
}
