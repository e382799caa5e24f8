package consensus

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
)

// A stamp says when a sub-block left its owner, on the owner's steady clock. Relays pass it on, but repairs have none.
type stamp struct {
	unchecked
	lane   chain.Validator
	sentAt time.Duration
}

func (s *stamp) Read(d *chain.Decoder) { s.sentAt = readMicros(d) }

func encodeSubBlock(sub *chain.SubBlock) []byte { return encodeStamped(sub, 0) }

func encodeStamped(sub *chain.SubBlock, sentAt time.Duration) []byte {
	b := append(make([]byte, 0, 16+chain.MinSubBlockSize+len(sub.Payments)*176), kindSubBlock)
	return sub.Append(appendVarints(b, micros(sentAt)))
}

// decodeSubBlock returns a sub-block, and its stamp if it has one.
func decodeSubBlock(network *chain.Network, d *chain.Decoder) (Message, *chain.SubBlock, error) {
	var s stamp
	s.Read(d)
	data := d.Rest()
	if err := d.Finish(); err != nil {
		return nil, nil, err
	}
	sub, err := chain.Decode[chain.SubBlock](data)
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

// encodeRelayed wraps an encoded sub-block with the validators that its addressee is to pass it to.
func encodeRelayed(onward []chain.Validator, message []byte) []byte {
	b := append(make([]byte, 0, 2+len(onward)+len(message)), kindRelayed, byte(len(onward)))
	for _, v := range onward {
		b = append(b, byte(v))
	}
	return append(b, message...)
}

// Relay passes on a sub-block whose owner has asked for that, and returns the message to hand to Decode.
// Any other message is returned as it is. It is safe to call from any goroutine, so that a busy core delays nobody else.
//
// It checks only the owner's signature. Whatever else is wrong with the sub-block is then provably the owner's fault.
func Relay(network *chain.Network, self, from chain.Validator, data []byte, host Host) ([]byte, error) {
	d := chain.NewDecoder(data)
	if d.Uint8() != kindRelayed {
		return data, nil
	}
	onward, message := d.Take(int(d.Uint8())), d.Rest()
	d.Require(len(onward) < spread.MaxGroup && len(message) > 0 && message[0] == kindSubBlock, "nothing that can be relayed")
	d.Require(!slices.ContainsFunc(onward, func(v byte) bool { return v >= chain.MaxValidators || chain.Validator(v) == self }), "no such addressee")
	if err := d.Finish(); err != nil {
		return nil, err
	}
	_, sub, err := Decode(network, from, message)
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
			host.Send(chain.Validator(v), Push, message)
		}
	}
	return message, nil
}

// wantBodies asks for sub-blocks.
type wantBodies struct {
	unchecked
	refs []chain.Ref
	// patient asks the addressee to send also those that it gets in the next moment.
	patient bool
	// reliably asks for the answers to be sent as Reliable.
	reliably bool
}

// encode writes the ids only if there are any, which is rare.
func (m *wantBodies) encode() []byte {
	hasIDs := slices.ContainsFunc(m.refs, func(ref chain.Ref) bool { return ref.ID != chain.Hash{} })
	b := chain.AppendBool(spread.AppendNames(chain.AppendBool(chain.AppendBool([]byte{kindWantBodies}, m.patient), m.reliably), m.refs), hasIDs)
	for i := 0; hasIDs && i < len(m.refs); i++ {
		b = append(b, m.refs[i].ID[:]...)
	}
	return b
}

func (m *wantBodies) Read(d *chain.Decoder) {
	if m.patient, m.reliably, m.refs = d.Bool(), d.Bool(), spread.ReadNames(d); d.Bool() {
		for i := range m.refs {
			d.Fill(m.refs[i].ID[:])
		}
	}
}

// distances are the sender's round trips to all validators.
type distances struct {
	unchecked
	spread.Distances
}

func (m *distances) encode() []byte { return append([]byte{kindDistances}, m.Distances...) }

func (m *distances) Read(d *chain.Decoder) {
	m.Distances = d.Rest()
	d.Require(len(m.Distances) <= chain.MaxValidators, "too many distances")
}
