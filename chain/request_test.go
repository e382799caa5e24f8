package chain

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// requests returns those that the sample's first two payments pay, and then the shortest and the longest.
func (s *sample) requests() (requests []Request) {
	for _, r := range s.receipts[:2] {
		requests = append(requests, Request{ChainID: s.network.ID, Payee: r.Payee, Amount: r.Amount, Reference: r.Reference, Expiry: r.Expiry, Salt: r.Salt})
	}
	return append(requests,
		Request{ChainID: s.network.ID, Payee: Address{19: 1}, Amount: 1, Salt: Salt{3: 1}},
		Request{ChainID: s.network.ID, Payee: s.payer.Public().Address(), Amount: math.MaxUint64, Reference: strings.Repeat("!'()*+%/", 8), Expiry: math.MaxUint32, Salt: Salt{0: 0xff}},
	)
}

// markedRequests returns one request of each form that the ledger guards.
func (s *sample) markedRequests() []Request {
	plain := s.requests()[1]
	copy(plain.Salt[:], RequestMark)
	open, everything, reusable := plain, plain, plain
	open.Amount, open.Open = 0, true
	everything.Since, everything.Open, everything.HoldSeconds = plain.Expiry-86400, true, 3600
	everything.Parts = ListParts(Part{Address{19: 7}, 250_000}, Part{Address{19: 8}, 1})
	reusable.Expiry = Never
	unguessable, unguessableLink := plain, everything
	unguessable.Nonce, unguessableLink.Nonce = Salt{0xab, 7: 1}, Salt{7: 2}
	return []Request{plain, open, everything, reusable, unguessable, unguessableLink}
}

// invalidRequests returns URIs that each differ in one way from a valid one.
func (s *sample) invalidRequests() (uris []string) {
	valid := s.requests()[1].String()
	for _, change := range [][2]string{
		{"kestrel:", "KESTREL:"}, {"kestrel:", "kestrel://"}, {"kestrel:", " kestrel:"}, {":0x0", ":0x"}, {":0x0", ":0xg"},
		{"=12500000", "=012500000"}, {"=12500000", "=12.50"}, {"=12500000", "=0"}, {"=12500000", "=18446744073709551616"},
		{"&reference", "&amount=1&reference"}, {"&reference=caf%C3%A9%20%26%20cr%C3%A8me", ""},
		{"%C3%A9", "é"}, {"%C3%A9", "%c3%a9"}, {"%C3%A9", "%E9"}, {"%C3%A9", "%ED%A0%80"}, {"caf", "%63af"},
		{"%20", "+"}, {"%20", "%"}, {"%20", "%0A"}, {"%20", "%E2%80%AE"}, {"%26", "&"}, {"caf", strings.Repeat("x", 64)},
		{"=1800000010", "=01800000010"}, {"=1800000010", "=4294967296"},
		{"salt=0xf0", "salt=0xF0"}, {"salt=0xf0", "salt=0x"}, {"salt=0x", "salt="},
		{s.requests()[1].Salt.String(), Salt{4: 0xff}.String()},
		{fmt.Sprintf("%#x", s.requests()[1].Payee[:]), Address{}.String()},
	} {
		uris = append(uris, strings.Replace(valid, change[0], change[1], 1))
	}
	versioned := s.markedRequests()[2].String()
	for _, change := range [][2]string{
		{"v=2&", ""}, {"v=2", "v=3"}, {"open=1", "open=0"}, {":1&", ":0&"}, {":250000", ":12500000"}, {"08:1", "07:1"},
		{"hold=3600", "hold=0"}, {"hold=3600", "hold=2678401"}, {"since=17", "since=16"}, {"since=17", "since=18"}, {"salt=0x6b", "salt=0x6c"},
	} {
		uris = append(uris, strings.Replace(versioned, change[0], change[1], 1))
	}
	unguessable := s.markedRequests()[4].String()
	for _, change := range [][2]string{
		{"v=3&", ""}, {"v=3", "v=2"}, {"v=3", "v=4"}, {"nonce=0xab", "nonce=0xAB"}, {"nonce=0xab", "nonce=0x"}, {"0xab00000000000001", "0x0000000000000000"},
		{"salt=0x6b", "salt=0x6c"}, {"=1800000010", "=4294967295"},
	} {
		uris = append(uris, strings.Replace(unguessable, change[0], change[1], 1))
	}
	return append(uris, strings.Replace(valid, "?", "?v=2&", 1), valid+"\n", valid+"00", valid+"&tip=1", valid+"#")
}

func (s *sample) requestVectors() object {
	var valid []object
	for _, r := range s.requests() {
		purchase := r.Purchase(s.payer.Public().Address())
		valid = append(valid, object{"request": r, "uri": r.String(), "id": purchase.ID(r.ChainID)})
	}
	var marked []object
	for _, r := range s.markedRequests() {
		a := Attempt{Payer: s.payer.Public().Address(), Retry: 7, Expiry: s.receipts[1].Expiry - 100, Salt: Salt{1, 2, 3}}
		if r.Open {
			a.Extra = 2 * Unit
		}
		purchase, _ := r.Attempt(a)
		attempt := object{"payer": a.Payer, "extra": a.Extra, "retry": a.Retry, "expiry": a.Expiry, "salt": a.Salt}
		marked = append(marked, object{"request": r, "uri": r.String(), "request_id": r.ID(), "attempt": attempt, "purchase": purchase, "id": purchase.ID(r.ChainID)})
	}
	row := PayoutRow{Payout: PayoutNamed("Gehälter 01"), Payer: s.payer.Public().Address(), Payee: Address{19: 7}, Amount: Unit, Reference: "café", Rank: 1}
	twin := row
	twin.Rank = 0
	secret := PayoutLogin(row.Payer)
	_ = s.payer.SignPayment(&secret.Payment)
	plan := PayoutPlan{List: PayoutListOf(secret.Text(), []PayoutRow{twin, row}), Found: 1}
	purchase, _ := row.Purchase(plan, s.receipts[1].Expiry, Salt{1, 2, 3})
	payout := object{"name": "Gehälter 01", "rank": row.Rank, "secret": secret.Text(), "list": Bytes(plan.List[:]), "purchase": purchase, "key": row.Payout.RecordKey(row.Payer), "row_key": row.RecordKey()}
	return object{"marked": marked, "payout": payout, "valid": valid, "invalid": s.invalidRequests()}
}

func TestARequestHasOneSpelling(t *testing.T) {
	s := newSample()
	refused := s.invalidRequests()
	for _, request := range append(s.requests(), s.markedRequests()...) {
		uri := request.String()
		if got, err := ParseRequest(uri); got != request || err != nil {
			t.Errorf("%s gave %v and %v", uri, got, err)
		}
		for length := range len(uri) {
			refused = append(refused, uri[:length])
		}
	}
	for _, uri := range refused {
		if _, err := ParseRequest(uri); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q gave %v", uri, err)
		}
	}
}

func TestTheLongestRequestFitsAQRCode(t *testing.T) {
	const capacity = 412 // bytes, at version 15 and error correction level M
	if length := len(newSample().requests()[3].String()); length > capacity {
		t.Fatalf("it has %d bytes", length)
	}
}

func drawRequest(t *rapid.T) (Request, Attempt) {
	has := func(name string) bool { return rapid.Bool().Draw(t, name) }
	r := Request{
		ChainID: rapid.Make[Hash]().Draw(t, "chain"), Payee: rapid.Make[Address]().Draw(t, "payee"), Salt: rapid.Make[Salt]().Draw(t, "salt"),
		Amount: Amount(rapid.Uint64Range(10, 1<<63).Draw(t, "amount")), Expiry: Expiry(rapid.Uint32Range(1<<20, 1<<31).Draw(t, "expiry")),
		Reference: rapid.StringMatching(`[ -~]{0,64}|[ -~é注🍰]{0,16}`).Draw(t, "reference"),
	}
	r.Payee[0], r.Salt[0] = r.Payee[0]|1, r.Salt[0]|1
	a := Attempt{Payer: Address{1}}
	if has("unmarked") {
		return r, a
	}
	copy(r.Salt[:], RequestMark)
	if a.Retry = rapid.Uint32Max(2).Draw(t, "retry"); has("open") {
		r.Open, a.Extra = true, Amount(rapid.Uint64Max(2).Draw(t, "extra"))
	}
	if has("lasting") {
		r.Since, a.Expiry = r.Expiry-1000, r.Expiry-Expiry(rapid.Uint32Max(1000).Draw(t, "early"))
	}
	if has("parts") {
		r.Parts = ListParts(Part{Address{2}, 4}, Part{Address{4}, 5})
	}
	if has("hold") {
		r.HoldSeconds = rapid.Uint32Range(1, 3).Draw(t, "seconds")
	}
	return r, a
}

// Whatever bit of an attempt a stranger changes, it either pays some other request, or gives all that this one asks.
func TestOnlyARequestsOwnTermsCloseIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request, attempt := drawRequest(t)
		honest, err := request.Attempt(attempt)
		if r, a, ok := honest.Request(); err != nil || !ok || r.ID() != request.ID() || a != attempt {
			t.Fatalf("the attempt reads as %v, %+v, %v", r, a, err)
		}
		for bit := range 8 * len(honest.appendTerms(nil)) {
			terms, forged := honest.appendTerms(nil), Purchase{}
			terms[bit/8] ^= 1 << (bit % 8)
			d := NewDecoder(terms)
			if forged.readTerms(d); d.Finish() != nil || forged.kind().Check(&forged) != nil {
				continue
			}
			r, a, ok := forged.Request()
			if code := forged.Details.code(); !ok && forged.Salt.MarksRequest() && code <= holdCode {
				t.Fatalf("the ledger admits %+v, which has no request", forged)
			}
			if again, _ := request.Attempt(a); ok && r.ID() == request.ID() && (again != forged || forged.Total() < request.Amount || forged.Expiry > request.Expiry) {
				t.Fatalf("%+v closes the request", forged)
			}
		}
	})
}

func TestAnyRequestSurvivesItsURI(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request, _ := drawRequest(t)
		if !request.Salt.MarksRequest() {
			request.Payee, request.Expiry = rapid.Make[Address]().Draw(t, "any payee"), rapid.Make[Expiry]().Draw(t, "any expiry")
			request.Amount = max(1, rapid.Make[Amount]().Draw(t, "any amount"))
		}
		// A system that passes the URI on to a wallet may well take it apart and put it together again.
		passed, err := url.Parse(request.String())
		if err != nil || passed.Query().Get("reference") != request.Reference {
			t.Fatalf("package url read %v and %v", passed, err)
		}
		if got, err := ParseRequest(passed.String()); got != request || err != nil {
			t.Fatalf("got %v and %v", got, err)
		}
	})
}

func TestOnlyItsOwnPaidReceiptPaysARequest(t *testing.T) {
	s := newSample()
	request, paid := s.requests()[0], s.receipts[0]
	if !request.PaidBy(&paid) {
		t.Error("its receipt does not pay it")
	}
	if s.requests()[1].PaidBy(&s.receipts[1]) || request.PaidBy(&s.receipts[2]) {
		t.Error("a declined or duplicate receipt pays it")
	}
	for name, change := range map[string]func(*Request){
		"chain":     func(r *Request) { r.ChainID[0]++ },
		"payee":     func(r *Request) { r.Payee[0]++ },
		"amount":    func(r *Request) { r.Amount++ },
		"reference": func(r *Request) { r.Reference += " " },
		"expiry":    func(r *Request) { r.Expiry++ },
		"salt":      func(r *Request) { r.Salt[0]++ },
	} {
		other := request
		if change(&other); other.PaidBy(&paid) {
			t.Errorf("the receipt pays a request with another %s", name)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	s := newSample()
	for _, request := range append(s.requests(), s.markedRequests()...) {
		f.Add(request.String())
	}
	for _, uri := range s.invalidRequests() {
		f.Add(uri)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		request, err := ParseRequest(uri)
		if err != nil {
			return
		}
		if other, err := url.Parse(uri); err != nil || request.String() != uri || other.Query().Get("reference") != request.Reference {
			t.Fatalf("%q was read as %+v", uri, request)
		}
		attempt := Attempt{Payer: s.payer.Public().Address(), Expiry: max(request.Since, 1)}
		if request.Amount == 0 {
			attempt.Extra = request.Parts.encoded.sum() + 1
		}
		purchase, _ := request.Attempt(attempt)
		payment := purchase.Sign(request.ChainID, 0, 0, s.payer)
		if _, err := Decode[Payment](payment.Append(nil)); err != nil || purchase.Total() == 0 {
			t.Fatalf("%q cannot be paid: %v", uri, err)
		}
	})
}
