package load

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
)

// A quickCard is a quickSigner for the accounts that have P-256 keys, and gives those keys away in the same manner.
type quickCard struct {
	publicKeys memo[chain.P256Key]
	nonces     memo[cardNonce]
	// sendKeys stand for the key that a wallet draws for each purchase.
	sendKeys quickSigner
}

// A cardNonce is the inverse of a nonce, and the first half of every signature that uses it.
type cardNonce struct{ inverse, r [32]byte }

const sendKeys = 1 << 16

var (
	p256Order     = elliptic.P256().Params().N
	p256HalfOrder = new(big.Int).Rsh(p256Order, 1)
)

func newQuickCard(accounts int, signer quickSigner) quickCard {
	return quickCard{make(memo[chain.P256Key], min(accounts, keptPublicKeys)), make(memo[cardNonce], 1<<16), signer.withKeys("send key ", sendKeys)}
}

func (c *quickCard) publicKey(account uint32) chain.P256Key {
	return c.publicKeys.get(int(account), func(i int) chain.P256Key {
		_, key := devnet.P256Key(i)
		return key
	})
}

// sign is like the SignPayment of a client.Signer with the account's key.
func (c *quickCard) sign(terms chain.Purchase, chainID chain.Hash, lane chain.Validator, nonce uint64, account uint32) chain.Payment {
	key := c.publicKey(account)
	terms.Payer = key.Address()
	payment := terms.Unsigned(chainID, lane, nonce)
	drawn := uint32(nonce % sendKeys)
	sendKey := c.sendKeys.publicKey(drawn)
	endorsement := chain.Endorsement{Key: key, Signature: c.signature(account, payment.Challenge(sendKey))}
	payment.SetEndorsement(endorsement, sendKey, c.sendKeys.signature(drawn, sendKey, payment.Digest()))
	return payment
}

// signature is ECDSA with the lower of the two values of s, but for the choice of the nonce.
func (c *quickCard) signature(account uint32, challenge chain.Hash) (signature chain.P256Signature) {
	hash, secret := sha256.Sum256(challenge[:]), devnet.P256Secret(int(account))
	nonce := c.nonces.get(int(binary.BigEndian.Uint16(hash[:])), newCardNonce)
	var a, b, s big.Int
	s.Mul(a.SetBytes(nonce.r[:]), b.SetBytes(secret[:]))
	a.Mul(s.Add(&s, a.SetBytes(hash[:])), b.SetBytes(nonce.inverse[:]))
	if s.Mod(&a, p256Order); s.Cmp(p256HalfOrder) > 0 {
		s.Sub(p256Order, &s)
	}
	s.FillBytes(signature[copy(signature[:], nonce.r[:]):])
	return signature
}

func newCardNonce(i int) (nonce cardNonce) {
	secret := sha256.Sum256(chain.AppendCount(nil, i))
	secret[0] &= 0x7f // It is then below the curve's order, so neither call fails.
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	point, _ := key.PublicKey.Bytes()
	var n big.Int
	n.Mod(n.SetBytes(point[1:33]), p256Order).FillBytes(nonce.r[:])
	n.ModInverse(n.SetBytes(secret[:]), p256Order).FillBytes(nonce.inverse[:])
	return nonce
}
