package chain

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"
)

// The protocol has no such scheme. Its credential is the code, an uncompressed P-256 key, and a signature after its length.
func TestANewSchemeNeedsOnlyItsRow(t *testing.T) {
	const code, keySize = 100, 65
	derive := func(p *Payment) {
		owner := TagAddress.Sum([]byte(p.credential[:1+keySize]))
		p.Payer = Address(owner[:])
		p.ID = p.Purchase.ID(p.Chain)
	}
	defer func(before []*Scheme) { schemes = before }(schemes)
	schemes = append(slices.Clip(schemes), &Scheme{
		code: code, Slow: true, maxSize: 2 * MaxPaymentSize,
		cost:       func(Payment) int { return 4 },
		appendBody: func(b []byte, p Payment) []byte { return append(p.appendTerms(b), p.credential[1:]...) },
		readBody: func(d *Decoder, p *Payment) {
			p.readTerms(d)
			key, length := d.Take(keySize), d.Uint8()
			p.credential = string(slices.Concat([]byte{code}, key, []byte{length}, d.Take(int(length))))
			derive(p)
		},
		verify: func(p Payment) bool {
			key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), []byte(p.credential[1:][:keySize]))
			digest := p.Digest()
			return err == nil && ecdsa.VerifyASN1(key, digest[:], []byte(p.credential[2+keySize:]))
		},
	})

	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	public, _ := key.PublicKey.Bytes()
	p := Payment{Purchase: Purchase{Payee: Address{1}, Amount: 5}, credential: string(append([]byte{code}, public...))}
	derive(&p)
	digest := p.Digest()
	signature, _ := ecdsa.SignASN1(rand.Reader, key, digest[:])
	p.credential += string(append([]byte{byte(len(signature))}, signature...))

	for amount, good := range map[Amount]bool{5: true, 6: false} {
		p.Amount = amount
		read, err := Decode[Payment](p.Append(nil))
		if err != nil || read.Payer != p.Payer || read.Kind() != &purchaseKind || read.Signatures() != 4 || SizeLimit(p.Append(nil)) != 2*MaxPaymentSize+MaxDetailsSize()+MaxEvidenceSize {
			t.Fatalf("read %+v, %v", read, err)
		}
		var batch Batch
		if read.AddTo(&batch); read.Verify() != good || batch.Verify() != good {
			t.Errorf("with the amount %d, the signature's check does not give %v", amount, good)
		}
	}
}
