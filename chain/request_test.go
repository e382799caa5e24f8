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
	return append(uris, valid+"\n", valid+"00", valid+"&tip=1", valid+"#")
}

func (s *sample) requestVectors() object {
	var valid []object
	for _, r := range s.requests() {
		purchase := r.Purchase(s.payer.Public().Address())
		valid = append(valid, object{"request": r, "uri": r.String(), "id": purchase.ID(r.ChainID)})
	}
	return object{"valid": valid, "invalid": s.invalidRequests()}
}

func TestARequestHasOneSpelling(t *testing.T) {
	s := newSample()
	refused := s.invalidRequests()
	for _, request := range s.requests() {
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

func TestAnyRequestSurvivesItsURI(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := rapid.Make[Request]().Draw(t, "request")
		request.Amount, request.Reference = max(request.Amount, 1), rapid.StringMatching(`[ -~]{0,64}|[ -~é注🍰]{0,16}`).Draw(t, "reference")
		request.Salt[0] |= 1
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
	for _, request := range s.requests() {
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
		payment := request.Purchase(Address{}).Sign(request.ChainID, 0, 0, s.payer)
		if _, err := Decode[Payment](payment.Append(nil)); err != nil || request.Amount == 0 {
			t.Fatalf("%q cannot be paid: %v", uri, err)
		}
	})
}
