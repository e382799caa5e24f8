package ledger_test

import (
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

func (s *story) freeze(account chain.Address, receiving bool) {
	s.act(operator, 0, &chain.Freeze{Case: chain.Case{Account: account, Reference: "1"}, Receiving: receiving}, 0)
}

func TestAHoldWithAPartForAFrozenAccountIsDeclined(t *testing.T) {
	for version, want := range map[chain.Protocol]chain.Reason{3: 0, 4: chain.PayeeFrozen} {
		var s story
		s.freeze(address(3), true)
		hold := s.add(s.terms(address(1), address(2), 10).WithSale(chain.Sale{Parts: []chain.Part{{Payee: address(3), Amount: 9}}, HoldUntil: 2000}))
		if want != 0 {
			hold.Outcome, hold.Reason = chain.Declined, want
		}
		s.verifyIn(t, ledger.New(opening(3), &chain.Governance{Compliance: []chain.PublicKey{operator.Public()}}), version)
	}
}

// Version 3 places each of these holds, and so shows what its capture would meet.
func TestAHoldIsPlacedExactlyIfItCanBeCaptured(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s story
		payees, amounts := rapid.Map(rapid.IntRange(2, 7), address), rapid.IntRange(1, 9)
		s.freeze(payees.Draw(t, "frozen"), rapid.Bool().Draw(t, "receiving"))
		all, price := rapid.SliceOfNDistinct(payees, 1, 4, rapid.ID).Draw(t, "payees"), chain.Amount(amounts.Draw(t, "rest"))
		var parts []chain.Part
		for _, payee := range all[1:] {
			part := chain.Part{Payee: payee, Amount: chain.Amount(amounts.Draw(t, "part"))}
			parts, price = append(parts, part), price+part.Amount
		}
		id := s.add(s.terms(address(1), all[0], price).WithSale(chain.Sale{Parts: parts, HoldUntil: 2000})).ID
		s.add(s.terms(all[0], all[0], price).WithCapture(chain.Capture{Hold: id, From: address(1), Parts: parts}))
		hold, capture := &s[1], &s[2]

		l := ledger.New(opening(3), &chain.Governance{Compliance: []chain.PublicKey{operator.Public()}, Reserve: 5, FreeAccountsPerDay: rapid.Uint32Max(3).Draw(t, "free")})
		l.Execute(l.Base(), &chain.Committee{Protocol: 3}, now, s, nil)
		want := capture.Outcome
		if l.Execute(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, now, s, nil); hold.Outcome != want || capture.Outcome != want {
			t.Fatalf("the hold is %v and its capture %v, want both %v", hold.Outcome, capture.Outcome, want)
		}
	})
}

func TestAStandingOfVersion3CannotBeHiddenAfterTheSwitch(t *testing.T) {
	var s story
	s.freeze(address(2), false)
	l := ledger.New(opening(3), &chain.Governance{Compliance: []chain.PublicKey{operator.Public()}})
	s.verifyIn(t, l, 3)
	new(story).verifyIn(t, l, 4)
	root, state := l.Root(chain.Hash{})
	for name, lie := range map[string]func(*chain.Account){
		"left out":           func(*chain.Account) {},
		"unmarked":           func(a *chain.Account) { a.HasStanding = false },
		"moved to the nonce": func(a *chain.Account) { a.HasStanding, a.Nonce = false, chain.StandingMark },
	} {
		proof, _ := l.Prove(address(2))
		proof.State, proof.Standing = state, nil
		lie(&proof.Page[1])
		if _, err := proof.VerifyStanding(address(2)); err == nil && state.Root(chain.PageLeaf(proof.Page)) == root {
			t.Errorf("a freeze can be %s", name)
		}
	}
}

func TestACaptureMustRaiseAPartThatItsHoldLacks(t *testing.T) {
	for _, version := range []chain.Protocol{3, 4} {
		for raised := range 2 {
			var s story
			guest, shop := address(1), address(2)
			hold := s.add(s.terms(guest, shop, 10).WithSale(chain.Sale{HoldUntil: 2000})).ID
			capture := s.add(s.terms(shop, shop, 10).WithCapture(chain.Capture{Hold: hold, From: guest, Parts: []chain.Part{{Payee: address(3), Amount: 9}}, Raised: raised}))
			if version == 4 && raised == 0 {
				capture.Outcome, capture.Reason = chain.Declined, chain.CaptureMismatch
			}
			s.verifyIn(t, ledger.New(opening(3), new(chain.Governance)), version)
		}
	}
}
