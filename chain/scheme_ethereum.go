package chain

import (
	"fmt"
	"slices"
)

const (
	ethereumCode = 4
	// ethereumSignatureSize counts r, s and v, which is 27 or 28.
	ethereumSignatureSize = 65
)

// In the Ethereum scheme a wallet signs a payment as a message (EIP-191). A transaction can only move money, so this
// is how an Ethereum account changes its keys. The credential is the code, the key's address and the signature.
var ethereumScheme = Scheme{
	code: ethereumCode, maxSize: MaxPaymentSize, Slow: true,
	allowed: func(r Rules) bool { return r.AccountKeys },
	appendBody: func(b []byte, p Payment) []byte {
		return append(p.appendTerms(be.AppendUint64(b, p.Nonce)), p.credential[1:]...)
	},
	readBody: func(d *Decoder, p *Payment) {
		var key Address
		p.Nonce = d.Uint64()
		p.readTerms(d)
		d.Fill(key[:])
		p.credential = string(slices.Concat([]byte{ethereumCode}, key[:], d.Take(ethereumSignatureSize)))
		p.identify(key)
	},
	verify: func(p Payment) bool {
		credential, message := []byte(p.credential[1:]), p.EthereumMessage()
		signature := credential[len(Address{}):]
		digest := keccak(fmt.Appendf(nil, "\x19Ethereum Signed Message:\n%d%s", len(message), message))
		signer, err := recoverAddress(digest, signature[:32], signature[32:64], signature[64]-27)
		return err == nil && signer == Address(credential)
	},
}

// EthereumMessage returns the text that an Ethereum wallet signs for the payment, as with personal_sign.
func (p *Payment) EthereumMessage() string {
	return "Kestrel: this signature can spend your money or change your account's keys.\n" + p.Digest().String()
}

// SetEthereumSignature completes what [Purchase.Unsigned] returned with a signature of its EthereumMessage.
func (p *Payment) SetEthereumSignature(key Address, signature [ethereumSignatureSize]byte) {
	p.credential = string(slices.Concat([]byte{ethereumCode}, key[:], signature[:]))
	p.nameSigner(key)
}
