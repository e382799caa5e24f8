package mempool

import (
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
