package mempool

import (
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/protocol/wire"
)

// A sub-block that is to be passed on has its addressees before it. Each list is a count and the validators, a byte each.
//
//	relayed   = kind ‖ list ‖ the sub-block's message
//	delegated = kind ‖ list ‖ count ‖ (validator ‖ list) for each copy that the deputy is to send ‖ the sub-block's message

// EncodeRelayed wraps an encoded sub-block with the validators that its addressee is to pass it to.
func EncodeRelayed(onward []chain.Validator, message []byte) []byte {
	return append(appendList(append(make([]byte, 0, 2+len(onward)+len(message)), wire.KindRelayed), onward), message...)
}

// EncodeFor returns an encoded sub-block as it takes a route.
func EncodeFor(route spread.Route, message []byte) []byte {
	switch {
	case len(route.Delegated) > 0:
		b := append(appendList([]byte{wire.KindDelegated}, route.Onward), byte(len(route.Delegated)))
		for _, further := range route.Delegated {
			b = appendList(append(b, byte(further.To)), further.Onward)
		}
		return append(b, message...)
	case len(route.Onward) > 0:
		return EncodeRelayed(route.Onward, message)
	}
	return message
}

func appendList(b []byte, list []chain.Validator) []byte {
	b = append(b, byte(len(list)))
	for _, v := range list {
		b = append(b, byte(v))
	}
	return b
}

func readValidator(d *chain.Decoder) chain.Validator {
	v := d.Uint8()
	d.Require(v < chain.MaxValidators, "no such addressee")
	return chain.Validator(v)
}

func readList(d *chain.Decoder) (list []chain.Validator) {
	count := d.Uint8()
	d.Require(count < spread.MaxGroup, "too many addressees")
	for i := uint8(0); i < count && !d.Failed(); i++ {
		list = append(list, readValidator(d))
	}
	return list
}

// unwrap returns the copies that a message asks for, and the sub-block's own message.
func unwrap(data []byte) (routes []spread.Route, message []byte, err error) {
	d := chain.NewDecoder(data)
	kind, onward := d.Uint8(), readList(d)
	if kind == wire.KindDelegated {
		for count := d.Uint8(); count > 0 && !d.Failed(); count-- {
			routes = append(routes, spread.Route{To: readValidator(d), Onward: readList(d)})
		}
	}
	for _, v := range onward {
		routes = append(routes, spread.Route{To: v})
	}
	message = d.Rest()
	d.Require(len(message) > 0 && message[0] == wire.KindSubBlock, "nothing that can be relayed")
	return routes, message, d.Finish()
}

// IsForRelay reports whether a message is of a kind for Relay.
func IsForRelay(data []byte) bool {
	return len(data) > 0 && (data[0] == wire.KindRelayed || data[0] == wire.KindDelegated)
}

// Relayed returns the sub-block's message inside one that Relay would pass on, or else nil.
func Relayed(data []byte) []byte {
	if !IsForRelay(data) {
		return nil
	}
	_, message, _ := unwrap(data)
	return message
}

// Relay passes on a sub-block as its owner or the owner's deputy has asked, and returns what DecodeSubBlock would.
// It is safe to call from any goroutine, so that a busy core delays nobody else.
//
// It checks only the owner's signature. Whatever else is wrong with the sub-block is then provably the owner's fault.
func Relay(network *chain.Network, self, from chain.Validator, data []byte, host wire.Sender) (*Stamp, *chain.SubBlock, error) {
	routes, message, err := unwrap(data)
	if err != nil {
		return nil, nil, err
	}
	stamp, sub, err := DecodeSubBlock(network, chain.NewDecoder(message[1:]))
	if err != nil {
		return nil, nil, err
	}
	if data[0] == wire.KindDelegated && sub.Lane != from || network.VerifyOwner(sub) != nil {
		return nil, nil, fmt.Errorf("%w on a sub-block to be relayed", chain.ErrSignature)
	}
	if !network.Admits(sub, network.Epoch) {
		return stamp, sub, nil // nobody would pool it, and any fault in it would be blamed on us
	}
	// Each validator gets one copy at most. The owner may be an epoch ahead of us, or behind.
	served := spread.Set{}.With(self)
	isServed := func(v chain.Validator) (already bool) {
		already, served = served.Has(v) || !network.Has(v), served.With(v)
		return already
	}
	for _, route := range routes {
		if !isServed(route.To) {
			route.Onward = slices.DeleteFunc(route.Onward, isServed)
			host.Send(route.To, wire.Push, EncodeFor(route, message))
		}
	}
	return stamp, sub, nil
}
