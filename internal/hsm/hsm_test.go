package hsm

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
)

func TestAURIIsReadWholeOrRefused(t *testing.T) {
	got, err := ParseURI("pkcs11:token=Back%20office;serial=7;id=%01%ff;object=a+b;type=private?module-path=/lib/a.so&pin-source=file:/run/pin")
	if want := (URI{Module: "/lib/a.so", Token: "Back office", Serial: "7", Label: "a+b", ID: []byte{1, 255}, PINFile: "/run/pin"}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, text := range []string{
		"object=a?module-path=/a.so", "pkcs11:token=a?module-path=/a.so", "pkcs11:object=a", "pkcs11:object=a?module-path=a.so", "pkcs11:object=%zz?module-path=/a.so",
		"pkcs11:object=a;object=b?module-path=/a.so", "pkcs11:object=a;token=?module-path=/a.so", "pkcs11:object=a;slot-id=1?module-path=/a.so",
	} {
		if got, err := ParseURI(text); err == nil {
			t.Errorf("%s gave %+v", text, got)
		}
	}
}

func FuzzURI(f *testing.F) {
	f.Add("pkcs11:token=a;id=%01?module-path=/a.so&pin-source=pin")
	f.Add("pkcs11:object=a?module-path=/a.so&pin-value=1234")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := ParseURI(text)
		if err != nil && !errors.Is(err, errForm) && !errors.Is(err, errPINValue) || err == nil && (uri.Module == "" || uri.Label+string(uri.ID) == "") {
			t.Errorf("got %+v, %v", uri, err)
		}
	})
}

type unheard struct{ io.Writer }

func (unheard) Close() error { return nil }

// A token may hold the halves of two different keys under one label.
func TestASignatureOfAnotherKeyIsRefused(t *testing.T) {
	seed := make([]byte, 32)
	seed[0] = 1
	p256, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed)
	point, _ := p256.PublicKey.Bytes()
	answer, _ := json.Marshal(Answer{Signature: append(seed, seed...)})
	for _, bare := range [][]byte{point, ed25519.NewKeyFromSeed(seed)[32:]} {
		public, err := parsePoint(bare)
		if wrapped, _ := parsePoint(append([]byte{4, byte(len(bare))}, bare...)); err != nil || !reflect.DeepEqual(public, wrapped) {
			t.Fatalf("a bare point gave %v, %v, and a wrapped one %v", public, err, wrapped)
		}
		key := Key{&helper{requests: unheard{io.Discard}, answers: json.NewDecoder(strings.NewReader(string(answer)))}, public, func() error { return nil }}
		if _, err := key.Sign(nil, seed, crypto.Hash(0)); !errors.Is(err, errSignature) {
			t.Errorf("a %T gave %v", public, err)
		}
	}
}
