package chain

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAmountsAreExact(t *testing.T) {
	for text, want := range map[string]Amount{"0.00": 0, "0.000001": 1, "12.50": 12_500_000, "1.234": 1_234_000, "18446744073709.551615": math.MaxUint64} {
		if got, err := ParseAmount(text); got != want || err != nil || want.String() != text {
			t.Errorf("%q gave %d and %v, and back %q", text, got, err, want)
		}
	}
	for _, text := range []string{"", ".5", "-1", "+1", "1e3", "1,5", "1.2.3", " 1", "0.0000001", "18446744073709.551616"} {
		if got, err := ParseAmount(text); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q gave %d and %v", text, got, err)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		want := Amount(rapid.Uint64().Draw(t, "amount"))
		if got, err := ParseAmount(want.String()); got != want {
			t.Fatalf("got %d and %v", got, err)
		}
	})
}

func TestAddressesCarryEthereumsChecksum(t *testing.T) {
	const summed = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed" // from EIP-55
	var a Address
	for _, text := range []string{summed, strings.ToLower(summed)} {
		if err := a.UnmarshalText([]byte(text)); err != nil || a.String() != summed {
			t.Errorf("%s gave %v and %v", text, a, err)
		}
	}
	for _, text := range []string{strings.Replace(summed, "6", "7", 1), summed[2:], summed[:41], "0X" + summed[2:], summed + "00"} {
		if err := a.UnmarshalText([]byte(text)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestAPrivateKeyIsNeverPrinted(t *testing.T) {
	key := NewKey(seed(171))
	text := fmt.Sprintf("%v %+v %#v %[4]v %+[4]v %#[4]v", key, key, key, struct{ key PrivateKey }{key})
	for _, secret := range []string{"171 171", "0xab, 0xab"} {
		if strings.Contains(text, secret) {
			t.Fatal(text)
		}
	}
}

func TestExpiriesAndSlots(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	slot, expiry := SlotAt(start), ExpiryAt(start.Add(time.Nanosecond))
	if !slot.Start().Equal(start) || SlotAt(start.Add(-1)) != slot-1 || !expiry.Time().Equal(start.Add(time.Second)) || ExpiryAt(start) != expiry-1 {
		t.Errorf("slot %d and expiry %d", slot, expiry)
	}
	for at, want := range map[Slot]bool{slot - 120: false, slot - 119: true, slot + 1: true, slot + 2: false} {
		if expiry.Allows(at) != want {
			t.Errorf("slot %d should be allowed: %v", at, want)
		}
	}
	if Expiry(0).Allows(slot) || Expiry(math.MaxUint32).Allows(slot) {
		t.Error("an extreme expiry wrapped round")
	}
}

type textual interface {
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}

func textuals() []textual {
	return []textual{new(Hash), new(ID), new(Address), new(PublicKey), new(Signature), new(Bytes), new(Amount), new(Final), new(Void)}
}

func FuzzText(f *testing.F) {
	for _, value := range textuals() {
		f.Add(must(value.MarshalText()))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for i, value := range textuals() {
			err, again := value.UnmarshalText(text), textuals()[i]
			if err == nil && (again.UnmarshalText(must(value.MarshalText())) != nil || !reflect.DeepEqual(value, again)) {
				t.Fatalf("%q gave %v, and then %v", text, value, again)
			}
			if err != nil && !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
		}
		if amount, err := ParseAmount(string(text)); err == nil && must(ParseAmount(amount.String())) != amount {
			t.Fatalf("%q gave %v", text, amount)
		}
	})
}
