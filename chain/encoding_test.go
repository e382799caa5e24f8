package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type codable[T any] interface {
	*T
	Read(*Decoder)
	Append([]byte) []byte
}

// decodeStrictly fails unless data is refused as malformed, or is its value's one encoding.
func decodeStrictly[T any, P codable[T]](t *testing.T, data []byte) (accepted bool) {
	value, err := Decode[T, P](data)
	if err != nil && !errors.Is(err, ErrMalformed) || err == nil && !bytes.Equal(P(value).Append(nil), data) {
		t.Fatalf("%x gave %+v and %v", data, value, err)
	}
	return err == nil
}

func testEncoding[T any, P codable[T]](t *testing.T, value P) {
	t.Run(reflect.TypeFor[T]().Name(), func(t *testing.T) {
		data := value.Append(nil)
		if got, err := Decode[T, P](data); err != nil || !reflect.DeepEqual(P(got), value) {
			t.Fatalf("got %+v and %v, want %+v", got, err, value)
		}
		if decodeStrictly[T, P](t, append(bytes.Clone(data), 0)) {
			t.Error("a trailing byte was accepted")
		}
		for i := range data {
			if decodeStrictly[T, P](t, data[:i]) {
				t.Errorf("the first %d bytes were accepted", i)
			}
			changed := bytes.Clone(data)
			changed[i] ^= 0x80
			decodeStrictly[T, P](t, changed)
		}
	})
}

func TestEachValueHasExactlyOneEncoding(t *testing.T) {
	s := newSample()
	testEncoding(t, &s.whole.SubBlocks[0].Payments[0])
	testEncoding(t, s.whole.SubBlocks[0])
	testEncoding(t, &s.whole.Refs[0])
	testEncoding(t, &s.headers[2])
	testEncoding(t, &s.whole.Partial)
	testEncoding(t, s.whole)
	testEncoding(t, &s.certificate(s.headers[0]).Ballot)
	testEncoding(t, s.certificate(s.headers[0]))
}

func fuzzEncoding[T any, P codable[T]](f *testing.F, value P) {
	f.Add(value.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) { decodeStrictly[T, P](t, data) })
}

func FuzzPayment(f *testing.F)  { fuzzEncoding(f, &newSample().whole.SubBlocks[0].Payments[0]) }
func FuzzSubBlock(f *testing.F) { fuzzEncoding(f, newSample().whole.SubBlocks[0]) }
func FuzzRef(f *testing.F)      { fuzzEncoding(f, &newSample().whole.Refs[0]) }
func FuzzHeader(f *testing.F)   { fuzzEncoding(f, &newSample().headers[2]) }
func FuzzPartial(f *testing.F)  { fuzzEncoding(f, &newSample().whole.Partial) }
func FuzzWhole(f *testing.F)    { fuzzEncoding(f, newSample().whole) }
func FuzzBallot(f *testing.F)   { fuzzEncoding(f, &Ballot{Term: MaxTerm}) }

func FuzzCertificate(f *testing.F) {
	s := newSample()
	fuzzEncoding(f, s.certificate(s.headers[0]))
}

func FuzzUvarint(f *testing.F) {
	for _, data := range [][]byte{{}, {0}, {0x80}, {0x80, 0}, {0x80, 1}, bytes.Repeat([]byte{0xff}, 11)} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := NewDecoder(data)
		got := d.Uvarint()
		want, _ := binary.Uvarint(data)
		if shortest := bytes.Equal(binary.AppendUvarint(nil, want), data); (d.Finish() == nil) != shortest || shortest && got != want {
			t.Fatalf("%x gave %d and %v", data, got, d.Finish())
		}
	})
}

func refuses[T any, P codable[T]](t *testing.T, name string, value T, spoil func(P)) {
	spoil(&value)
	if decodeStrictly[T, P](t, P(&value).Append(nil)) {
		t.Errorf("%s was accepted", name)
	}
}

func TestValuesOutOfRangeAreRefused(t *testing.T) {
	s := newSample()
	sub, header := *s.whole.SubBlocks[0], s.headers[0]
	payment := sub.Payments[0]
	refuses(t, "a long reference", payment, func(p *Payment) { p.Reference = strings.Repeat("x", MaxReference+1) })
	refuses(t, "a control character", payment, func(p *Payment) { p.Reference = "a\n" })
	refuses(t, "a lane too high", payment, func(p *Payment) { p.Lane = MaxValidators })
	refuses(t, "an empty sub-block", sub, func(s *SubBlock) { s.Payments = nil })
	refuses(t, "a sub-block too long", sub, func(s *SubBlock) { s.Payments = make([]Payment, MaxSubBlockPayments+1) })
	refuses(t, "part 0", header, func(h *Header) { h.Part = 0 })
	refuses(t, "part 6", header, func(h *Header) { h.Part = PartialsPerBlock + 1 })
	refuses(t, "a count too high", header, func(h *Header) { h.Count = countLimit + 1 })
	refuses(t, "a term too high", header, func(h *Header) { h.Term = MaxTerm + 1 })
	refuses(t, "other contents", s.whole.Partial, func(p *Partial) { p.Refs = nil })
	refuses(t, "another body", *s.whole, func(w *Whole) {
		sub.Payments = sub.Payments[:1]
		w.SubBlocks = []*SubBlock{&sub}
	})
	refuses(t, "too many votes", Certificate{}, func(c *Certificate) { c.Votes = make([]Vote, MaxValidators+1) })
}

func TestAShortMessageCannotAskForMuchMemory(t *testing.T) {
	d := NewDecoder(append(AppendCount(nil, 3), make([]byte, 29)...))
	if n := d.Count(1000, 10); n != 0 || d.Finish() == nil {
		t.Fatalf("29 bytes held %d items of 10", n)
	}
}

func TestAnyPaymentSurvivesTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		purchase := rapid.Make[Purchase]().Draw(t, "purchase")
		purchase.Reference = rapid.StringMatching(`[ -~]{0,64}|[ -~é注🍰]{0,16}`).Draw(t, "reference")
		size := MaxPaymentSize - len(Address{}) - MaxReference + len(purchase.Reference)
		if purchase.Refunds = purchase.ID(Hash{}); rapid.Bool().Draw(t, "ordinary") {
			purchase.Refunds, size = ID{}, 179+len(purchase.Reference)
		} else {
			clear(purchase.Salt[:4])
		}
		lane, key := Validator(rapid.IntRange(0, MaxValidators-1).Draw(t, "lane")), NewKey(rapid.Make[[32]byte]().Draw(t, "seed"))
		payment := purchase.Sign(rapid.Make[Hash]().Draw(t, "chain"), lane, rapid.Uint64().Draw(t, "nonce"), key)
		data := payment.Append(nil)
		got, err := Decode[Payment](data)
		if err != nil || *got != payment || !got.Verify() || got.ID.Expiry() != purchase.Expiry {
			t.Fatalf("got %+v and %v", got, err)
		}
		if len(data) != size {
			t.Fatalf("%d bytes, want %d", len(data), size)
		}
	})
}
