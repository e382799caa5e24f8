package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// Hash is a SHA-256 digest. Its text form is 0x and 64 hexadecimal digits.
type Hash [32]byte

// A Tag is the first byte of everything hashed, so that no hash or signature
// made for one purpose can be passed off as made for another.
type Tag byte

// The tags. Their values are part of the protocol.
const (
	TagGenesis Tag = iota + 1
	TagAddress
	TagPurchase
	TagPayment
	TagSubBlock
	TagContents
	TagHeader
	TagProposal
	TagVote
	TagReceipt
	TagBranch
	TagPage
	TagReplay
	TagState
	TagAct
	TagActID
	TagGovernance
	TagSuccession
	TagConsent
	TagSubmission
	TagSigners
)

// TagRecords begins every hash of the log of records.
const TagRecords Tag = 32

// Sum hashes the tag followed by the parts.
func (t Tag) Sum(parts ...[]byte) Hash {
	var small [256]byte
	message := append(small[:0], byte(t))
	for i, part := range parts {
		if len(message)+len(part) > len(small) {
			return sumLong(message, parts[i:])
		}
		message = append(message, part...)
	}
	return sha256.Sum256(message)
}

// sumLong hashes a message without copying it.
func sumLong(start []byte, rest [][]byte) (sum Hash) {
	hasher := sha256.New()
	hasher.Write(start)
	for _, part := range rest {
		hasher.Write(part)
	}
	hasher.Sum(sum[:0])
	return sum
}

func (h Hash) String() string { return string(appendHex(nil, h[:])) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return appendHex(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return parseHex(h[:], text) }

// Bytes is a byte string whose text form is 0x and hexadecimal digits.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return appendHex(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	*b = make(Bytes, max(len(text)-2, 0)/2)
	return parseHex(*b, text)
}

func appendHex(text, value []byte) []byte {
	if text == nil {
		text = make([]byte, 0, 2+2*len(value))
	}
	return hex.AppendEncode(append(text, "0x"...), value)
}

func parseHex(value, text []byte) error {
	if len(text) != 2+2*len(value) || !strings.HasPrefix(string(text[:2]), "0x") {
		return fmt.Errorf("%w: want 0x and %d hexadecimal digits", ErrMalformed, 2*len(value))
	}
	if _, err := hex.Decode(value, text[2:]); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
