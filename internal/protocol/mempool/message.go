package mempool

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/protocol/wire"
)

// A Stamp says when a sub-block left its owner, on the owner's steady clock. Relays pass it on, but repairs have none.
type Stamp struct {
	lane   chain.Validator
	sentAt time.Duration
}

// Read reads what follows its kind.
func (s *Stamp) Read(d *chain.Decoder) { s.sentAt = wire.ReadMicros(d) }

// EncodeSubBlock returns a sub-block without a stamp.
func EncodeSubBlock(sub *chain.SubBlock) []byte { return encodeStamped(sub.Append(nil), 0) }

func encodeStamped(sub []byte, sentAt time.Duration) []byte {
	b := append(make([]byte, 0, 16+len(sub)+lane.LargestCut), wire.KindSubBlock)
	return append(wire.AppendVarints(b, wire.Micros(sentAt)), sub...)
}

// DecodeSubBlock returns a sub-block with any hints, and its stamp if it has one.
func DecodeSubBlock(network *chain.Network, d *chain.Decoder) (*Stamp, *chain.SubBlock, error) {
	var s Stamp
	s.Read(d)
	sub := new(chain.SubBlock)
	sub.Read(d)
	sub.ReadHints(d)
	err := d.Finish()
	if err == nil {
		_, err = network.OwnerOf(sub)
	}
	if err != nil {
		return nil, nil, err
	}
	if s.lane = sub.Lane; s.sentAt == 0 || !network.Admits(sub, network.Epoch) { // a retired key says nothing about its successor's lane
		return nil, sub, nil
	}
	return &s, sub, nil
}

// EncodeRelayed wraps an encoded sub-block with the validators that its addressee is to pass it to.
func EncodeRelayed(onward []chain.Validator, message []byte) []byte {
	b := append(make([]byte, 0, 2+len(onward)+len(message)), wire.KindRelayed, byte(len(onward)))
	for _, v := range onward {
		b = append(b, byte(v))
	}
	return append(b, message...)
}

// Relay passes on a sub-block whose owner has asked for that, and returns the message to decode.
// Any other message is returned as it is. It is safe to call from any goroutine, so that a busy core delays nobody else.
//
// It checks only the owner's signature. Whatever else is wrong with the sub-block is then provably the owner's fault.
func Relay(network *chain.Network, self, from chain.Validator, data []byte, host wire.Sender) ([]byte, error) {
	d := chain.NewDecoder(data)
	if d.Uint8() != wire.KindRelayed {
		return data, nil
	}
	onward, message := d.Take(int(d.Uint8())), d.Rest()
	d.Require(len(onward) < spread.MaxGroup && len(message) > 0 && message[0] == wire.KindSubBlock, "nothing that can be relayed")
	d.Require(!slices.ContainsFunc(onward, func(v byte) bool { return v >= chain.MaxValidators || chain.Validator(v) == self }), "no such addressee")
	if err := d.Finish(); err != nil {
		return nil, err
	}
	_, sub, err := DecodeSubBlock(network, chain.NewDecoder(message[1:]))
	if err != nil {
		return nil, err
	}
	if sub.Lane != from || network.VerifyOwner(sub) != nil {
		return nil, fmt.Errorf("%w on a sub-block to be relayed", chain.ErrSignature)
	}
	if !network.Admits(sub, network.Epoch) {
		return message, nil // nobody would pool it, and any fault in it would be blamed on us
	}
	for i, v := range onward {
		if network.Has(chain.Validator(v)) && slices.Index(onward, v) == i { // the owner may be an epoch ahead of us, or behind
			host.Send(chain.Validator(v), wire.Push, message)
		}
	}
	return message, nil
}

// WantBodies asks for sub-blocks.
type WantBodies struct {
	Refs []chain.Ref
	// patient asks the addressee to send also those that it gets in the next moment.
	patient bool
}

// Encode writes the ids only if there are any, which is rare.
func (m *WantBodies) Encode() []byte {
	hasIDs := slices.ContainsFunc(m.Refs, func(ref chain.Ref) bool { return ref.ID != chain.Hash{} })
	b := chain.AppendBool(wire.AppendNames(chain.AppendBool([]byte{wire.KindWantBodies}, m.patient), m.Refs), hasIDs)
	for i := 0; hasIDs && i < len(m.Refs); i++ {
		b = append(b, m.Refs[i].ID[:]...)
	}
	return b
}

// Read reads what follows its kind.
func (m *WantBodies) Read(d *chain.Decoder) {
	if m.patient, m.Refs = d.Bool(), wire.ReadNames(d); d.Bool() {
		for i := range m.Refs {
			d.Fill(m.Refs[i].ID[:])
		}
	}
}

// Distances are the sender's round trips to all validators.
type Distances struct {
	spread.Distances
}

// Encode returns the message as it is sent.
func (m *Distances) Encode() []byte { return append([]byte{wire.KindDistances}, m.Distances...) }

// Read reads what follows its kind.
func (m *Distances) Read(d *chain.Decoder) {
	m.Distances = d.Rest()
	d.Require(len(m.Distances) <= chain.MaxValidators, "too many distances")
}

// Relayed returns the sub-block's message inside one that Relay would pass on, or nil if it is not of that kind.
func Relayed(data []byte) []byte {
	if len(data) < 2 || data[0] != wire.KindRelayed || len(data) < 2+int(data[1]) {
		return nil
	}
	return data[2+int(data[1]):]
}
