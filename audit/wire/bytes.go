// Package wire is a second implementation of docs/protocol.md and docs/api.md,
// written from those pages alone.
package wire

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
)

const (
	tagGenesis byte = iota + 1
	tagAddress
	tagPurchase
	tagPayment
	tagSubBlock
	tagContents
	tagHeader
	tagProposal
	tagVote
	tagReceipt
	tagBranch
	tagPage
	tagReplay
	tagState
	tagAct
	tagActID
	tagGovernance
)

// Bytes holds raw bytes, and is hexadecimal in JSON. It is a string so that it can be a map's key.
type Bytes string

// ZeroAddress is nobody's, and cannot be paid.
var ZeroAddress = zeros(20)

func (b Bytes) String() string { return "0x" + hex.EncodeToString([]byte(b)) }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	*b = Bytes(raw)
	return err
}

func u8(n int) Bytes     { return Bytes([]byte{byte(n)}) }
func u32(n uint64) Bytes { return u64(n)[4:] }
func u64(n uint64) Bytes { return Bytes(binary.BigEndian.AppendUint64(nil, n)) }

func flag(set bool) Bytes {
	if set {
		return u8(1)
	}
	return u8(0)
}

func hash(tag byte, x Bytes) Bytes {
	sum := sha256.Sum256(append([]byte{tag}, x...))
	return Bytes(sum[:])
}

func signedBy(key, digest, signature Bytes) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify([]byte(key), []byte(digest), []byte(signature))
}

// Join encodes fields as the protocol does. A number is as wide as its type, and a string follows its length.
func Join(fields ...any) (joined Bytes) {
	for _, field := range fields {
		switch field := field.(type) {
		case Bytes:
			joined += field
		case string:
			joined += text(field)
		default:
			encoded, err := binary.Append(nil, binary.BigEndian, field)
			if err != nil {
				panic(err)
			}
			joined += Bytes(encoded)
		}
	}
	return joined
}

// Key signs for a payer or a validator.
type Key struct {
	private ed25519.PrivateKey
	passkey *ecdsa.PrivateKey
	account Bytes // set if it signs for another than its own
}

// TestKey derives a key that anyone can derive again from the name.
func TestKey(name string) Key {
	seed := sha256.Sum256([]byte(name))
	return Key{private: ed25519.NewKeyFromSeed(seed[:])}
}

// Seed is what a key file holds.
func (k Key) Seed() Bytes { return Bytes(k.private.Seed()) }

// Public is the key's public half.
func (k Key) Public() Bytes { return Bytes(k.private[32:]) }

// Address is the key's account.
func (k Key) Address() Bytes {
	if k.passkey != nil {
		return address(k.passkeyPublic())
	}
	return address(k.Public())
}

func address(public Bytes) Bytes { return hash(tagAddress, public)[12:] }

// Purchase is what a payer agrees to.
type Purchase struct {
	Payer     Bytes     `json:"payer"`
	Payee     Bytes     `json:"payee"`
	Amount    uint64    `json:"amount,string"`
	Expiry    uint64    `json:"expiry"`
	Salt      Bytes     `json:"salt"`
	Reference string    `json:"reference"`
	Refunds   Bytes     `json:"refunds,omitzero"`
	Details   Details   `json:"details,omitzero"`
	Act       SignedAct `json:"act,omitzero"`
}

func (p Purchase) terms() Bytes {
	length := len(p.Reference)
	if p.Refunds != "" {
		length += 128
	}
	return p.Payee + u64(p.Amount) + u32(p.Expiry) + p.Salt + p.Details.encoded() + u8(length) + Bytes(p.Reference) + p.Refunds
}

func (p Purchase) refundTerms() Bytes {
	if p.Refunds == "" {
		return ""
	}
	return p.terms()
}

// IDOn is the purchase's id on a chain.
func (p Purchase) IDOn(chain Bytes) Bytes {
	if p.Act.Raw != "" {
		return u32(p.Expiry) + hash(tagActID, p.Payer+p.Payee+u64(p.Amount)+u32(p.Expiry)+text(p.Reference)+p.Act.Raw)[4:29] + "pay"
	}
	if p.Refunds != "" {
		p.Amount, p.Reference = 0, ""
	}
	return u32(p.Expiry) + hash(tagPurchase, chain+p.Payer+p.terms())[4:29] + "pay"
}

func (p Purchase) digest(chain Bytes, lane int, nonce uint64) Bytes {
	return hash(tagPayment, p.IDOn(chain)+u8(lane)+u64(nonce)+p.refundTerms())
}

// Sign encodes the purchase as a payment for one lane.
func (k Key) Sign(chain Bytes, p Purchase, lane int, nonce uint64) Bytes {
	signature := ed25519.Sign(k.private, []byte(p.digest(chain, lane, nonce)))
	opening := u8(1)
	if k.passkey != nil {
		opening = k.endorse(chain, p)
	}
	if k.account != "" {
		opening = u8(int(opening[0])+forAccount) + k.account + opening[1:]
	}
	return chain + u8(lane) + opening + k.Public() + u64(nonce) + p.terms() + Bytes(signature)
}

// SignSubBlock completes a sub-block with its owner's signature.
func (k Key) SignSubBlock(unsigned Bytes) Bytes {
	return unsigned + Bytes(ed25519.Sign(k.private, []byte(hash(tagSubBlock, unsigned))))
}

// Payment is a decoded payment.
type Payment struct {
	Purchase
	Encoded     Bytes
	Signer      Bytes // set if the key is not the payer's first
	Lane        int
	Decision    *Act // set if the payment wraps an act
	key         Bytes
	nonce       uint64
	signature   Bytes
	endorsement *endorsement // set if the key is only a send key
}

// Authentic says whether the payer signed the payment for this chain and its lane. An act's signers are judged as it executes.
func (p Payment) Authentic(chain Bytes) bool {
	if p.Decision != nil {
		return true
	}
	return signedBy(p.key, p.digest(chain, p.Lane, p.nonce), p.signature) && (p.endorsement == nil || p.endorsement.holds(chain, p.Purchase, p.key))
}

// SubBlock is a decoded sub-block whose owner's signature is good.
type SubBlock struct {
	Acceptance
	ID       Bytes
	Payments []Payment
}

type decoder struct {
	rest   Bytes
	failed bool
}

func (d *decoder) take(n int) Bytes {
	if n > len(d.rest) {
		d.failed = true
		return Bytes(make([]byte, n))
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) number(size int) (n uint64) {
	for _, b := range []byte(d.take(size)) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (d *decoder) body(chain Bytes, lane int) Payment {
	start := d.rest
	var endorsed *endorsement
	code := d.number(1)
	account := d.take(20 * int(code/forAccount))
	switch code %= forAccount; code {
	case 1:
	case p256Body, webAuthnBody:
		endorsed = d.endorsement(code == webAuthnBody)
	case actBody:
		return d.wrappedAct(chain, lane)
	default: // The audit sends no Ethereum transfers.
		d.failed = true
	}
	p := Payment{Lane: lane, key: d.take(32), nonce: d.number(8)}
	p.Purchase = Purchase{Payer: address(p.key), Payee: d.take(20), Amount: d.number(8), Expiry: d.number(4), Salt: d.take(8)}
	if p.endorsement = endorsed; endorsed != nil {
		p.Payer = address(endorsed.key)
	}
	if account != "" {
		p.Signer, p.Payer = p.Payer, account
	}
	length := int(d.number(1))
	if length == detailsMarker {
		p.Details = d.details()
		length = int(d.number(1))
		d.failed = d.failed || length >= detailsMarker
	}
	p.Reference = string(d.take(length % 128))
	if length >= 128 {
		p.Refunds = d.take(32)
		d.failed = d.failed || p.Salt[:4] != u32(0)
	}
	p.signature = d.take(64)
	p.Encoded = chain + u8(lane) + start[:len(start)-len(d.rest)]
	return p
}

// SubBlock decodes a sub-block, and checks that its lane's owner signed it.
func (n Network) SubBlock(encoded Bytes) (SubBlock, error) {
	d := decoder{rest: encoded}
	var s SubBlock
	chain := d.take(32)
	s.Lane = int(d.number(1))
	s.Mark = Mark{Epoch: d.number(8), Number: d.number(8)}
	d.take(32)
	s.LastSlot = d.number(8)
	for count := d.number(4); count > 0 && !d.failed; count-- {
		s.Payments = append(s.Payments, d.body(chain, s.Lane))
	}
	s.ID = hash(tagSubBlock, encoded[:len(encoded)-len(d.rest)])
	if d.failed || chain != n.ChainID || !signedBy(n.validator(s.Mark.Epoch>>32, s.Lane), s.ID, d.rest) {
		return s, errors.New("the sub-block is malformed, or not signed by its lane's owner")
	}
	return s, nil
}

// AccountsHash hashes opening balances as the genesis does.
func AccountsHash(balances map[Bytes]uint64) Bytes {
	rows := make([][]byte, 0, len(balances))
	for account, balance := range balances {
		rows = append(rows, []byte(account+u64(balance)))
	}
	slices.SortFunc(rows, bytes.Compare)
	sum := sha256.Sum256(bytes.Join(rows, nil))
	return Bytes(sum[:])
}

// Decode reads a payment that is known to be well formed.
func Decode(payment Bytes) Payment {
	d := decoder{rest: payment}
	return d.body(d.take(32), int(d.number(1)))
}
