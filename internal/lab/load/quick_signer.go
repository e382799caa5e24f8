package load

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"strconv"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
)

// keptPublicKeys take 600 MB.
const keptPublicKeys = 1 << 24

// A quickSigner signs for a devnet's accounts in about a microsecond, where deriving a key and signing with it take thirty.
// It remembers the public keys, and uses each of 65,536 nonces again and again. That gives the keys away, but a devnet's
// are no secret. A node has the same work with these signatures as with any others.
type quickSigner struct {
	// family names its keys. It is empty for the accounts' first ones.
	family     string
	publicKeys memo[chain.PublicKey]
	nonces     memo[signingNonce]
}

type signingNonce struct {
	secret scalar.Scalar
	point  curve.CompressedEdwardsY
}

func newQuickSigner(accounts int) quickSigner {
	return quickSigner{"", make(memo[chain.PublicKey], min(accounts, keptPublicKeys)), make(memo[signingNonce], 1<<16)}
}

// withKeys returns a signer with the same nonces, and another family of keys.
func (s *quickSigner) withKeys(family string, keys int) quickSigner {
	return quickSigner{family, make(memo[chain.PublicKey], min(keys, keptPublicKeys)), s.nonces}
}

func (s *quickSigner) seed(account int) [32]byte {
	if s.family == "" {
		return devnet.AccountSeed(account)
	}
	return sha256.Sum256(strconv.AppendInt(append(make([]byte, 0, 32), s.family...), int64(account), 10))
}

func (s *quickSigner) publicKey(account uint32) chain.PublicKey {
	return s.publicKeys.get(int(account), func(i int) chain.PublicKey { return chain.NewKey(s.seed(i)).Public() })
}

// sign is like [chain.Purchase.Sign].
func (s *quickSigner) sign(terms chain.Purchase, chainID chain.Hash, lane chain.Validator, nonce uint64, account uint32) chain.Payment {
	key := s.publicKey(account)
	terms.Payer = key.Address()
	payment := terms.Unsigned(chainID, lane, nonce)
	payment.Key, payment.Signature = key, s.signature(account, key, payment.Digest())
	return payment
}

// signature follows RFC 8032, section 5.1.6, but for the choice of the nonce.
func (s *quickSigner) signature(account uint32, key chain.PublicKey, digest chain.Hash) (signature chain.Signature) {
	nonce, seed := s.nonces.get(int(binary.BigEndian.Uint16(digest[:])), newSigningNonce), s.seed(int(account))
	secret := sha512.Sum512(seed[:])
	secret[0], secret[31] = secret[0]&0xf8, secret[31]&0x7f|0x40
	clear(secret[32:])
	var room [96]byte
	proof := reduce(sha512.Sum512(append(append(append(room[:0], nonce.point[:]...), key[:]...), digest[:]...)))
	proof.Add(proof.Mul(&proof, new(reduce(secret))), &nonce.secret)
	_ = proof.ToBytes(signature[copy(signature[:], nonce.point[:]):]) // It only rejects another length.
	return signature
}

func newSigningNonce(i int) signingNonce {
	nonce := signingNonce{secret: reduce(sha512.Sum512(chain.AppendCount(nil, i)))}
	nonce.point.SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &nonce.secret))
	return nonce
}

func reduce(number [64]byte) (reduced scalar.Scalar) {
	_, _ = reduced.SetBytesModOrderWide(number[:]) // It only rejects another length.
	return reduced
}

// A memo remembers a function's values for the numbers below its length. Any goroutine may use it.
type memo[T any] []struct {
	state atomic.Uint32
	value T
}

// The states of a memo's entry.
const memoEmpty, memoFilling, memoFull = 0, 1, 2

func (m memo[T]) has(i int) bool { return i < len(m) && m[i].state.Load() == memoFull }

func (m memo[T]) get(i int, compute func(int) T) T {
	if m.has(i) {
		return m[i].value
	}
	value := compute(i)
	if i < len(m) && m[i].state.CompareAndSwap(memoEmpty, memoFilling) {
		m[i].value = value
		m[i].state.Store(memoFull)
	}
	return value
}
