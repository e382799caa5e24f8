package wire

import "encoding/binary"

// Details are the terms that only one kind of payment understands. Raw begins with the kind's code.
type Details struct {
	Kind string `json:"kind"`
	Raw  Bytes  `json:"raw"`
}

// A Leg is a movement of money that a payment asks for.
type Leg struct {
	From, To Bytes
	Amount   uint64
}

// A Kind reads its details, without their code. It reports false if its rules make the payment void.
type Kind struct {
	Name string
	Legs func(p Purchase, details Bytes) ([]Leg, bool)
}

// Kinds has a case for each kind with details, by its code.
var Kinds = map[byte]Kind{
	1: {"sale", saleLegs}, 2: {"hold", holdLegs}, 3: {"capture", captureLegs}, 4: {"release", captureLegs}, 16: {"payout", oneLeg},
}

// Legs lists what the purchase asks to move, and says whether its kind's rules allow that.
func (p Purchase) Legs() ([]Leg, bool) {
	if raw := p.Details.Raw; raw != "" {
		if kind, known := Kinds[raw[0]]; known {
			return kind.Legs(p, raw[1:])
		}
		return nil, false
	}
	return oneLeg(p, "")
}

func oneLeg(p Purchase, _ Bytes) ([]Leg, bool) {
	return []Leg{{p.Payer, p.Payee, p.Amount}}, p.Amount > 0 && p.Payee != ZeroAddress
}

const detailsMarker = 127

func (t Details) encoded() Bytes {
	if t.Raw == "" {
		return ""
	}
	return u8(detailsMarker) + Bytes(binary.AppendUvarint(nil, uint64(len(t.Raw)))) + t.Raw
}

// length reads one or two bytes of LEB128.
func (d *decoder) length() int {
	length := int(d.number(1))
	if length >= 128 {
		length += 128 * (int(d.number(1)) - 1)
	}
	return length
}

func (d *decoder) details() (t Details) {
	if t.Raw = d.take(d.length()); t.Raw != "" {
		t.Kind = Kinds[t.Raw[0]].Name
	}
	d.failed = d.failed || t.Kind == ""
	return t
}
