package chain

// Nearly all payments use the Ed25519 scheme, so its fields lie in the Payment itself.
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
	p.readSigned(d)
	p.identify(p.Key.Address())
}

func (p *Payment) readSigned(d *Decoder) {
	d.Fill(p.Key[:])
	p.Nonce = d.Uint64()
	p.readTerms(d)
	d.Fill(p.Signature[:])
}

// Sign makes a payment out of a purchase, whose payer becomes the key's own account.
func (p Purchase) Sign(chain Hash, lane Validator, nonce uint64, key PrivateKey) Payment {
	p.Payer = key.Account()
	payment := p.Unsigned(chain, lane, nonce)
	payment.Key, payment.Signature = key.Public(), key.Sign(payment.Digest())
	return payment
}

// Account returns the account whose first key this is.
func (k PrivateKey) Account() Address { return k.Public().Address() }

// SignPayment completes what [Purchase.Unsigned] returned, whoever its payer is. It never fails.
func (k PrivateKey) SignPayment(p *Payment) error {
	p.SetSignature(k.Public(), k.Sign(p.Digest()))
	return nil
}

// SetSignature completes what [Purchase.Unsigned] returned with an Ed25519 signature of its Digest.
func (p *Payment) SetSignature(key PublicKey, signature Signature) {
	p.Key, p.Signature = key, signature
	p.nameSigner(key.Address())
}
