package ledger_test

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A story is one partial block's payments, each with the outcome and the reason that it must have.
type story []chain.Receipt

const storyExpiry = 1010

func (s *story) terms(payer, payee chain.Address, amount chain.Amount) chain.Purchase {
	return chain.Purchase{Payer: payer, Payee: payee, Amount: amount, Expiry: storyExpiry, Salt: chain.Salt{1, byte(len(*s))}}
}

// add appends a payment that must be paid, unless the caller says otherwise in the result.
func (s *story) add(terms chain.Purchase, err error) *chain.Receipt {
	if err != nil {
		panic(err)
	}
	*s = append(*s, chain.Receipt{ID: terms.ID(chain.Hash{}), Purchase: terms, Outcome: chain.Paid})
	return &(*s)[len(*s)-1]
}

func (s *story) change(by, account chain.Address, change chain.KeyChange) *chain.Receipt {
	return s.add(s.terms(by, account, 0).WithKeyChange(change))
}

// version returns that of an account's keyring after the story so far.
func (s *story) version(account chain.Address, protocol chain.Protocol) uint64 {
	l := ledger.New(opening(3), &chain.Governance{Issuers: []chain.Issuer{{Address: issuerAddress, Cap: 100}}})
	record, _ := l.Record(l.Execute(l.Base(), &chain.Committee{Protocol: protocol}, now, slices.Clone(*s), nil), chain.KeyringKey(account))
	ring, _ := chain.ReadKeyring(record) // Without a record the version is 0.
	return ring.Version
}

func (s *story) act(key chain.PrivateKey, version uint64, change chain.Change, decline chain.Reason) {
	act := &chain.Act{Version: version, Deadline: storyExpiry, Change: change}
	act.Approve(key)
	r := act.Payment(0, storyExpiry).Unexecuted()
	if r.Outcome, r.Reason = chain.Paid, decline; decline != 0 {
		r.Outcome = chain.Declined
	}
	*s = append(*s, r)
}

func (s *story) verify(t *testing.T, governance *chain.Governance) {
	t.Helper()
	l := ledger.New(opening(3), governance)
	s.verifyIn(t, l, chain.LatestProtocol)
}

// verifyIn makes the story the ledger's next block.
func (s *story) verifyIn(t *testing.T, l *ledger.Ledger, version chain.Protocol) {
	t.Helper()
	layer, err := l.Verify(l.Base(), &chain.Committee{Protocol: version}, now, *s, nil)
	if err != nil {
		t.Fatalf("in version %d: %v", version, err)
	}
	l.Finalize(layer)
}

func TestAnIssuersKeyHasNoMoreAuthorityThanItsAccountGivesIt(t *testing.T) {
	bank, guardian := issuer.Account(), address(2)
	limit := chain.KeyChange{Action: chain.AuthorizeKey, Key: bank, Grant: chain.Grant{Rights: chain.MayPay, Budget: 1}}
	for name, c := range map[string]struct {
		event func(*story)
		want  chain.Reason
	}{
		"with another key": {func(*story) {}, 0},
		"revoked":          {func(s *story) { s.change(bank, bank, chain.KeyChange{Action: chain.RevokeKey, Key: bank}) }, chain.NotAllowed},
		"limited":          {func(s *story) { s.change(bank, bank, limit) }, chain.NotAllowed},
		"stopped":          {func(s *story) { s.change(guardian, bank, chain.KeyChange{Action: chain.StopAccount}) }, chain.NotAllowed},
		"frozen":           {func(s *story) { s.act(operator, 0, &chain.Freeze{Case: chain.Case{Account: bank, Reference: "1"}}, 0) }, chain.PayerFrozen},
	} {
		t.Run(name, func(t *testing.T) {
			var s story
			s.act(issuer, 0, &chain.Issue{Issuer: bank, To: bank, Amount: 10}, 0)
			s.change(bank, bank, chain.KeyChange{Action: chain.AuthorizeKey, Key: address(4), Grant: chain.Grant{Rights: chain.AllRights}})
			s.change(bank, bank, chain.KeyChange{Action: chain.SetGuardian, Version: 1, Guardian: chain.Guardian{Account: guardian, DelaySeconds: 9}})
			limit.Version = s.version(bank, chain.LatestProtocol)
			c.event(&s)
			s.act(issuer, 1, &chain.Issue{Issuer: bank, To: address(1), Amount: 5}, c.want)
			s.act(issuer, 2, &chain.Redeem{Issuer: bank, Amount: 5}, c.want)
			s.verify(t, &chain.Governance{Issuers: []chain.Issuer{{Address: bank, Cap: 100}}, Compliance: []chain.PublicKey{operator.Public()}})
		})
	}
}

func TestAKeyThatMayOnlyCapturePaysNobodyButTheHoldsPayees(t *testing.T) {
	var s story
	guest, shop, till := address(1), address(2), address(4)
	fee := chain.Part{Payee: address(3), Amount: 1}
	hold := s.add(s.terms(guest, shop, 10).WithSale(chain.Sale{Parts: []chain.Part{fee}, HoldUntil: 2000})).ID
	capture := func(want chain.Outcome, parts ...chain.Part) {
		r := s.add(s.terms(shop, shop, 10).WithCapture(chain.Capture{Hold: hold, From: guest, Parts: parts, Raised: len(parts)}))
		r.Signer, r.Outcome = till, want
	}
	s.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: till, Grant: chain.Grant{Rights: chain.MayCapture}})
	capture(chain.Void, fee, chain.Part{Payee: till, Amount: 8})
	capture(chain.Void, chain.Part{Payee: fee.Payee, Amount: 2})
	outdated := s.add(s.terms(shop, shop, 5).WithCapture(chain.Capture{Hold: hold, From: guest, Parts: []chain.Part{fee}}))
	outdated.Signer, outdated.Outcome, outdated.Reason = till, chain.Declined, chain.CaptureMismatch
	theft := s.add(s.terms(shop, shop, 10).WithCapture(chain.Capture{Hold: hold, From: guest, Parts: []chain.Part{fee, {Payee: till, Amount: 8}}}))
	theft.Signer, theft.Outcome = till, chain.Void
	capture(chain.Paid, fee)
	s.verify(t, new(chain.Governance))
}

func TestAGuardianCannotFendOffItsRemovalWithOtherChanges(t *testing.T) {
	var s story
	account, guardian := address(1), chain.Guardian{Account: address(2), DelaySeconds: 9}
	s.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Guardian: guardian})
	s.change(guardian.Account, account, chain.KeyChange{Action: chain.RecoverAccount, Version: s.version(account, chain.LatestProtocol), Key: guardian.Account})
	s.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Version: (&chain.Keyring{Guardian: guardian}).GuardiansTag()})
	s.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Version: 1, Guardian: guardian}).Outcome = chain.Void
	s.change(guardian.Account, account, chain.KeyChange{Action: chain.StopAccount}).Outcome = chain.Void
	s.verify(t, new(chain.Governance))
}

func TestAChangeOfKeysRewritesTheRecordOfASignerWithABudget(t *testing.T) {
	var s story
	ward, guardian, watch := address(1), address(2), address(4)
	grant := chain.Grant{Rights: chain.MayGuard, Budget: 5, Period: 3}
	s.change(ward, ward, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: guardian, DelaySeconds: 9}})
	s.change(guardian, guardian, chain.KeyChange{Action: chain.AuthorizeKey, Key: watch, Grant: grant})
	s.change(guardian, ward, chain.KeyChange{Action: chain.StopAccount}).Signer = watch
	s.change(guardian, guardian, chain.KeyChange{Action: chain.RevokeKey, Key: watch}).Signer = watch

	w := newTwins(opening(3), 0, 0, 0)
	for _, r := range s {
		m := w.next(2 * chain.Slot(grant.Period))
		p := chain.Payment{Purchase: r.Purchase, Signer: r.Signer}
		p.Expiry = m.slot.Second() + 5
		p.ID = p.Purchase.ID(p.Chain)
		if w.run(t, m, 1, func() chain.Payment { return p }); !m.used[p.ID] {
			t.Fatalf("the %s is void", p.Details.Kind().Name)
		}
		w.finalizeAt(1)
		w.compareRoots(t)
	}
}

func TestAKeyThatIsNoLongerAnOwnersLeavesNoGuardianPending(t *testing.T) {
	account, bank, thief, laptop, phone := address(1), address(2), address(3), address(4), address(5)
	grant := func(rights chain.Rights) chain.KeyChange {
		return chain.KeyChange{Action: chain.AuthorizeKey, Key: laptop, Grant: chain.Grant{Rights: rights}}
	}
	for name, c := range map[string]struct {
		version chain.Protocol
		answer  chain.KeyChange
		want    chain.Address
	}{
		"revoked":             {4, chain.KeyChange{Action: chain.RevokeKey, Key: laptop}, bank},
		"limited":             {4, grant(chain.MayPay), bank},
		"still an owner's":    {4, grant(chain.AllRights), thief},
		"another key revoked": {4, chain.KeyChange{Action: chain.RevokeKey, Key: phone}, thief},
		"in version 3":        {3, chain.KeyChange{Action: chain.RevokeKey, Key: laptop}, thief},
	} {
		t.Run(name, func(t *testing.T) {
			var s story
			next := func(by chain.Address, change chain.KeyChange) *chain.Receipt {
				change.Version = s.version(account, c.version)
				return s.change(by, account, change)
			}
			next(account, grant(chain.AllRights))
			next(account, chain.KeyChange{Action: chain.AuthorizeKey, Key: phone, Grant: chain.Grant{Rights: chain.MayPay}})
			next(account, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: bank, DelaySeconds: 9}})
			next(bank, chain.KeyChange{Action: chain.StopAccount})
			next(account, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: thief, DelaySeconds: 1}}).Signer = laptop
			next(bank, chain.KeyChange{Action: chain.RecoverAccount, Key: bank})
			next(account, c.answer)
			l := ledger.New(opening(3), new(chain.Governance))
			s.verifyIn(t, l, c.version)
			record, _ := l.Record(l.Base(), chain.KeyringKey(account))
			ring, err := chain.ReadKeyring(record)
			if ring = ring.At(now.Second() + 9); err != nil || ring.Guardian.Account != c.want || ring.Root != account {
				t.Errorf("after the delay the keyring is %+v (%v)", ring, err)
			}
		})
	}
}

func TestAKeyThatMayOnlyRefundNeedsABound(t *testing.T) {
	shop, stranger, till := address(1), address(2), address(4)
	for name, c := range map[string]struct {
		grant chain.Grant
		want  chain.Outcome
	}{
		"no bound":           {chain.Grant{Rights: chain.MayRefund | chain.MayCapture}, chain.Void},
		"small payments":     {chain.Grant{Rights: chain.MayRefund, MaxPayment: 9, Expires: 2000}, chain.Void},
		"a budget":           {chain.Grant{Rights: chain.MayRefund, Budget: 20}, chain.Paid},
		"a list of payees":   {chain.Grant{Rights: chain.MayRefund, Payees: []chain.Address{stranger}}, chain.Paid},
		"it may pay as well": {chain.Grant{Rights: chain.MayRefund | chain.MayPay}, chain.Paid},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledger.New(opening(3), new(chain.Governance))
			for i, want := range []chain.Outcome{chain.Paid, c.want} {
				var s story
				s.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Version: uint64(i), Key: till, Grant: c.grant}).Outcome = want
				refund := s.add(chain.Purchase{Payer: shop, Payee: stranger, Amount: 9, Expiry: storyExpiry, Refunds: chain.ID{1, byte(i)}}, nil)
				refund.Signer, refund.Outcome = till, want
				s.verifyIn(t, l, chain.Protocol(3+i))
			}
		})
	}
}

func TestAnUnboundedKeyOfVersion3CannotHandOutFreshBudgetsForRefunds(t *testing.T) {
	var before, after story
	l, shop, office := ledger.New(opening(3), new(chain.Governance)), address(1), address(4)
	before.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: office, Grant: chain.Grant{Rights: chain.MayRefund | chain.MayManage}})
	before.verifyIn(t, l, 3)
	r := after.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Version: 1, Key: address(5), Grant: chain.Grant{Rights: chain.MayRefund, Budget: 100}})
	r.Signer, r.Outcome = office, chain.Void
	after.change(shop, shop, chain.KeyChange{Action: chain.RevokeKey, Key: office}).Signer = office
	after.verifyIn(t, l, 4)
}

func TestRepeatingAGuardiansRemovalDoesNotPutItOff(t *testing.T) {
	for version, wantStopped := range map[chain.Protocol]bool{3: true, 4: false} {
		var first, repeat story
		l, account, bank := ledger.New(opening(3), new(chain.Governance)), address(1), address(2)
		first.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: bank, DelaySeconds: 9}})
		first.change(bank, account, chain.KeyChange{Action: chain.StopAccount})
		tag := (&chain.Keyring{Guardian: first[0].KeyChange().Guardian}).GuardiansTag()
		first.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Version: tag})
		first.verifyIn(t, l, version)
		repeat.change(account, account, chain.KeyChange{Action: chain.SetGuardian, Version: tag})
		layer, err := l.Verify(l.Base(), &chain.Committee{Protocol: version}, now+4, repeat, nil)
		if err != nil {
			t.Fatal(err)
		}
		record, _ := l.Record(layer, chain.KeyringKey(account))
		if ring, _ := chain.ReadKeyring(record); ring.At(now.Second()+9).Stopped != wantStopped {
			t.Errorf("in version %d the keyring is %+v", version, ring)
		}
	}
}

func TestAGuardiansDelayStandsStillInAHalt(t *testing.T) {
	const second, day = 2, 2 * 86_400
	for version, want := range map[chain.Protocol]int{3: 1, 4: 9} {
		k := newKeyTale(t)
		k.version = version
		k.nameGuardian(holder)
		k.slot += day
		k.change(bankers.Account, chain.KeyChange{Action: chain.RecoverAccount, Key: newPhone})
		seconds := 1
		for k.slot += day; seconds < 20 && k.canPay(holder); k.slot += second {
			seconds++
		}
		if k.slot += day; seconds != want || !k.canPay(newPhone) {
			t.Errorf("in version %d the recovery takes %d seconds with blocks, or a later halt undoes it", version, seconds)
		}
	}
}
