package chain

import (
	"errors"
	"time"
)

// A card is a P-256 key that has no clock, and is at the mercy of whatever reads it: see docs/cards.md.
// So its scheme can sign nothing but a purchase, and its signature covers a [Stamp], which dates it.
var cardScheme = func() Scheme {
	scheme := endorsedScheme(cardCode, len(Stamp{}))
	scheme.allowed = func(rules Rules) bool { return rules.Cards }
	return scheme
}()

const (
	cardCode = 8
	// TagCard is the tag of what a card signs.
	TagCard Tag = 42
	// MaxTapAge is how long after its stamp's slot a card's purchase may expire.
	MaxTapAge = 90 * time.Second
)

// A Stamp names a recent partial block, by its seq and the start of its hash. Nobody knows one in advance, so it shows that a signature is no older.
type Stamp [16]byte

// StampOf returns the stamp of a partial block, which should be locked.
func StampOf(at Position) (s Stamp) {
	be.PutUint64(s[:], at.Seq)
	copy(s[8:], at.Hash[:])
	return s
}

// Seq returns that of the stamp's partial block.
func (s Stamp) Seq() uint64 { return be.Uint64(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Stamp) MarshalText() ([]byte, error) { return appendHex(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Stamp) UnmarshalText(text []byte) error { return parseHex(s[:], text) }

// Stamp returns the stamp of a card's payment. It reports false for any other.
func (p *Payment) Stamp() (stamp Stamp, byCard bool) {
	if p.credential == "" || p.credential[0] != cardCode {
		return stamp, false
	}
	copy(stamp[:], p.credential[len(p.credential)-len(stamp):])
	return stamp, true
}

// ErrNotForCards is the error about anything but a purchase, a sale or a hold.
var ErrNotForCards = errors.New("a card signs only purchases, sales and holds")

func (p *Payment) isForCards() bool {
	code := p.Details.code()
	return !p.IsLogin() && !p.IsRefund() && (code == 0 || code == saleCode || code == holdCode)
}

// CardTerms are all that a card signs.
type CardTerms struct {
	Chain   Hash
	Stamp   Stamp
	SendKey PublicKey
	Purchase
}

// Append appends the data of the command SIGN. It leaves out the payer, which is the card's own account.
func (t *CardTerms) Append(b []byte) []byte {
	return t.appendTerms(append(append(append(b, t.Chain[:]...), t.Stamp[:]...), t.SendKey[:]...))
}

// ReadCardTerms undoes Append, as the card of an account does. It refuses what no card may sign.
func ReadCardTerms(data []byte, payer Address) (t CardTerms, _ error) {
	d := NewDecoder(data)
	d.Fill(t.Chain[:])
	d.Fill(t.Stamp[:])
	d.Fill(t.SendKey[:])
	t.Payer = payer
	t.readTerms(d)
	if err := d.Finish(); err != nil {
		return CardTerms{}, err
	}
	if p := t.Unsigned(t.Chain, 0, 0); !p.isForCards() {
		return CardTerms{}, ErrNotForCards
	}
	return t, t.kind().Admits(&t.Purchase, LatestProtocol)
}

// Message returns what the card signs, with ECDSA and SHA-256.
func (t *CardTerms) Message() Hash {
	p := t.Unsigned(t.Chain, 0, 0)
	return t.Stamp.message(p.Challenge(t.SendKey))
}

func (s *Stamp) message(challenge Hash) Hash { return TagCard.Sum(challenge[:], s[:]) }

// CardEndorsement returns the endorsement that is a card's signature of [CardTerms.Message].
func CardEndorsement(key P256Key, signature P256Signature, stamp Stamp) Endorsement {
	return Endorsement{Key: key, Signature: signature, stamp: &stamp}
}
