package chain

// In the Ed25519 scheme the payer is whoever owns the key. Nearly all payments use it, so its fields lie in the Payment itself.
var ed25519Scheme = Scheme{
	code: 1, maxSize: MaxPaymentSize,
	appendBody: func(b []byte, p Payment) []byte {
		b = p.appendTerms(be.AppendUint64(append(b, p.Key[:]...), p.Nonce))
		return append(b, p.Signature[:]...)
	},
	readBody: readEd25519Body,
	verify:   func(p Payment) bool { return p.Key.Verify(p.Digest(), p.Signature) },
}

func readEd25519Body(d *Decoder, p *Payment) {
	d.Fill(p.Key[:])
	p.Nonce = d.Uint64()
	p.readTerms(d)
	d.Fill(p.Signature[:])
	p.Payer = p.Key.Address()
	p.ID = p.Purchase.ID(p.Chain)
}

// Sign makes a payment out of a purchase, whose payer becomes the key's owner.
func (p Purchase) Sign(chain Hash, lane Validator, nonce uint64, key PrivateKey) Payment {
	p.Payer = key.Public().Address()
	payment := Payment{Chain: chain, Lane: lane, Nonce: nonce, Purchase: p, Key: key.Public(), ID: p.ID(chain)}
	payment.Signature = key.Sign(payment.Digest())
	return payment
}
