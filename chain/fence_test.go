package chain

import "testing"

func (s *sample) fenceVectors() (vectors []object) {
	payer, payee := s.payer.Account(), s.accounts[0].Address
	brief := Request{ChainID: s.network.ID, Payee: payee, Amount: 5 * Unit, Reference: "order 7", Expiry: 1_800_000_050, Salt: Salt([]byte(RequestMark + "fence"))}
	link, code := brief, brief
	link.Since, link.Expiry, link.Open, link.Parts = 1_800_000_000, 1_800_086_400, true, ListParts(Part{s.accounts[1].Address, Unit})
	code.Expiry = Never
	describe := func(p Purchase, vector object) {
		vector["purchase"], vector["id"] = p, p.ID(s.network.ID)
		if key, named := p.FenceKey(); named {
			vector["fence_key"], vector["puts_up"] = key, FenceOf(p.ID(s.network.ID))
		}
		vectors = append(vectors, vector)
	}
	for i, request := range []Request{brief, link, code} {
		a := Attempt{Payer: payer, Retry: 9, Expiry: 1_800_000_010, Salt: Salt{1, 2, 3}, Fence: []Fence{Withdrawal, 0x01020304, NoFence}[i]}
		describe(must(request.Attempt(a)), object{"request": request, "attempt": object{"retry": a.Retry, "expiry": a.Expiry, "salt": a.Salt, "fence": a.Fence}})
	}
	hold, plain := new(brief.Purchase(payer)).ID(s.network.ID), Purchase{Payer: payee, Payee: payee, Expiry: 1_800_000_010, Salt: Salt{4, 5, 6}}
	describe(must(plain.WithFencedRelease(hold, payer, 77)), object{"release": Capture{Hold: hold, From: payer, Fence: 77}})
	describe(must(link.Cancellation(plain.Expiry, plain.Salt)), object{"cancels": link, "cancel_key": link.CancelKey()})
	capture := Capture{Hold: hold, From: payer, Fence: NoFence, Held: 5 * Unit}
	plain.Amount = Unit
	describe(must(plain.WithCapture(capture)), object{"capture": capture})
	return vectors
}

func (s *sample) keepOnlyVector() object {
	account := s.payer.Account()
	keys := []AccountKey{RootKey(account), {Key: s.accounts[1].Address, Grant: Grant{Rights: MayPay, Budget: Unit, Period: Monthly, Payees: []Address{s.accounts[1].Address}}}}
	change := KeyChange{Action: KeepOnlyKeys, Guardian: Guardian{s.accounts[0].Address, 3600}, Keep: []KeyTag{keys[0].Tag(), keys[1].Tag()}}
	p := must(Purchase{Payer: account, Payee: account, Expiry: 1_800_000_010, Salt: Salt{7}}.WithKeyChange(change))
	return object{"keys": keys, "change": change, "purchase": p, "id": p.ID(s.network.ID)}
}

// Whatever details can be read must be written back as they were, or two ids would stand for the same terms.
func FuzzFencesAndCancellationsHaveOneEncoding(f *testing.F) {
	s := newSample()
	for _, vector := range append(s.fenceVectors(), s.keepOnlyVector()) {
		f.Add([]byte(vector["purchase"].(Purchase).Details.encoded))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		details, err := parseDetails(encoded)
		if err != nil {
			return
		}
		plain := Purchase{Payer: Address{1}, Payee: Address{1}, Expiry: 1_800_000_010, Salt: Salt{1}}
		p := plain
		p.Details = details
		p.FenceKey()
		again := p
		if request, cancels := p.Cancels(); cancels {
			again, err = request.Cancellation(p.Expiry, p.Salt)
		} else if terms := p.Capture(); p.IsRelease() {
			again, err = plain.WithFencedRelease(terms.Hold, terms.From, terms.Fence)
		} else if plain.Amount = p.Total(); p.IsCapture() {
			again, err = plain.WithCapture(terms)
		} else if p.IsKeyChange() {
			again, err = plain.WithKeyChange(p.KeyChange())
		}
		if err == nil && again.Details != p.Details {
			t.Fatalf("%x is written back as %x", encoded, again.Details.encoded)
		}
	})
}
