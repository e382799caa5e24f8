package mempool

import (
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/protocol/wire"
)

// EncodeRelayed wraps an encoded sub-block with the validators that its addressee is to pass it to.
func EncodeRelayed(onward []chain.Validator, message []byte) []byte {
	b := append(make([]byte, 0, 2+len(onward)+len(message)), wire.KindRelayed, byte(len(onward)))
	for _, v := range onward {
		b = append(b, byte(v))
	}
	return append(b, message...)
}

// IsForRelay reports whether a message is of the kind for Relay.
func IsForRelay(data []byte) bool { return len(data) > 0 && data[0] == wire.KindRelayed }

// Relayed returns the sub-block's message inside one that Relay would pass on, or else nil.
func Relayed(data []byte) []byte {
	if !IsForRelay(data) || len(data) < 2 || len(data) < 2+int(data[1]) {
		return nil
	}
	return data[2+int(data[1]):]
}

// Relay passes on a sub-block as its owner has asked, and returns what DecodeSubBlock would.
// It is safe to call from any goroutine, so that a busy core delays nobody else.
//
// It checks only the owner's signature. Whatever else is wrong with the sub-block is then provably the owner's fault.
func Relay(network *chain.Network, self, from chain.Validator, data []byte, host wire.Sender) (*Stamp, *chain.SubBlock, error) {
	d := chain.NewDecoder(data[1:])
	onward, message := d.Take(int(d.Uint8())), d.Rest()
	d.Require(len(onward) < spread.MaxGroup && len(message) > 0 && message[0] == wire.KindSubBlock, "nothing that can be relayed")
	d.Require(!slices.ContainsFunc(onward, func(v byte) bool { return v >= chain.MaxValidators || chain.Validator(v) == self }), "no such addressee")
	if err := d.Finish(); err != nil {
		return nil, nil, err
	}
	stamp, sub, err := DecodeSubBlock(network, chain.NewDecoder(message[1:]))
	if err != nil {
		return nil, nil, err
	}
	if sub.Lane != from || network.VerifyOwner(sub) != nil {
		return nil, nil, fmt.Errorf("%w on a sub-block to be relayed", chain.ErrSignature)
	}
	if !network.Admits(sub, network.Epoch) {
		return stamp, sub, nil // nobody would pool it, and any fault in it would be blamed on us
	}
	for i, v := range onward {
		if network.Has(chain.Validator(v)) && slices.Index(onward, v) == i { // the owner may be an epoch ahead of us, or behind
			host.Send(chain.Validator(v), wire.Push, message)
		}
	}
	return stamp, sub, nil
}
