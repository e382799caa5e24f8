package seal

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// Kind is the first byte of every message between Sealers.
const Kind = wire.FirstFreeKind + 0x20

// The second byte.
const (
	kindSignature = iota + 1
	kindSeal
	kindHandovers
	kindTestimony
	lastKind = kindTestimony
)

// mostHandovers bounds the list in one message.
const mostHandovers = 16

// Owns reports whether a peer's message is for Decode.
func Owns(data []byte) bool { return len(data) > 0 && data[0] == Kind }

// A Received is a peer's message. None of its signatures has been checked.
type Received struct {
	From chain.Validator
	kind uint8
	body interface{ Read(*chain.Decoder) }
}

// Decode reads a peer's message. Any goroutine may call it.
func Decode(from chain.Validator, data []byte) (Received, error) {
	d := chain.NewDecoder(data)
	d.Require(d.Uint8() == Kind && from < chain.MaxValidators, "no message about seals")
	m := Received{From: from, kind: d.Uint8()}
	switch m.kind {
	case kindSignature:
		m.body = new(signature)
	case kindSeal:
		m.body = new(chain.Attestation)
	case kindHandovers:
		m.body = new(handovers)
	case kindTestimony:
		m.body = new(testimony)
	default:
		d.Require(false, "unknown kind of message about seals")
		return Received{}, d.Finish()
	}
	m.body.Read(d)
	return m, d.Finish()
}

// IsSignature reports whether the message is one of those that [Sealer.Awaited] counts.
func (m Received) IsSignature() bool { return m.kind == kindSignature }

// A signature is its sender's pledge or seal of a block.
type signature struct {
	stage     chain.Stage
	block     uint64
	hash      chain.Hash
	signature chain.Signature
	// repeated says that the sender has waited in vain for the block to be sealed.
	repeated bool
}

func (m *signature) encode() []byte {
	b := binary.AppendUvarint(chain.AppendBool([]byte{Kind, kindSignature, byte(m.stage)}, m.repeated), m.block)
	return append(append(b, m.hash[:]...), m.signature[:]...)
}

func (m *signature) Read(d *chain.Decoder) {
	m.stage, m.repeated, m.block = chain.Stage(d.Uint8()), d.Bool(), d.Uvarint()
	d.Fill(m.hash[:])
	d.Fill(m.signature[:])
	d.Require(m.stage == chain.StagePledge || m.stage == chain.StageSeal, "neither a pledge nor a seal")
}

// handovers holds votes for some. If it asks, the answer has those that it lacks.
type handovers struct {
	list chain.Handovers
	asks bool
}

func (m *handovers) encode() []byte {
	return m.list.Append(chain.AppendBool([]byte{Kind, kindHandovers}, m.asks))
}

func (m *handovers) Read(d *chain.Decoder) {
	m.asks = d.Bool()
	m.list.Read(d)
	d.Require(len(m.list) <= mostHandovers, "too many handovers")
}

// A testimony is what was signed for the sender's side of a fork, and the evidence that it has found.
type testimony struct {
	signed   chain.Attestations
	evidence chain.Equivocations
}

func (m *testimony) encode() []byte {
	return m.evidence.Append(m.signed.Append([]byte{Kind, kindTestimony}))
}

func (m *testimony) Read(d *chain.Decoder) {
	m.signed.Read(d)
	m.evidence.Read(d)
}
