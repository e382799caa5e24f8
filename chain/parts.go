package chain

import (
	"errors"
	"fmt"
)

// A Part is what one of several payees gets of a payment.
type Part struct {
	Payee  Address `json:"payee"`
	Amount Amount  `json:"amount"`
}

// MaxParts is the most parts that a payment can have beside its payee's own.
const MaxParts = 8

const (
	partSize     = len(Address{}) + 8
	maxPartsSize = 1 + MaxParts*partSize
)

// leftAfter returns what the parts leave of a total for the payee. If there are any, they must leave at least so much.
func leftAfter(parts []Part, total, least Amount) (Amount, error) {
	if len(parts) > MaxParts {
		return 0, fmt.Errorf("a payment can have at most %d parts beside its payee's, not %d", MaxParts, len(parts))
	}
	var sum Amount
	for _, part := range parts {
		sum = addCapped(sum, part.Amount)
	}
	if sum > 0 && addCapped(sum, least) > total || sum == maxAmount {
		return 0, fmt.Errorf("the parts add up to %v, which leaves the payee nothing of %v", sum, total)
	}
	return total - sum, nil
}

func appendParts(b []byte, parts []Part) []byte {
	b = append(b, byte(len(parts)))
	for _, part := range parts {
		b = be.AppendUint64(append(b, part.Payee[:]...), uint64(part.Amount))
	}
	return b
}

// encodedParts are what appendParts wrote after the count.
type encodedParts string

func (f *fields) parts() encodedParts {
	count := int(f.uint8())
	f.require(count <= MaxParts)
	return encodedParts(f.take(count * partSize))
}

func (e encodedParts) len() int { return len(e) / partSize }

func (e encodedParts) at(i int) Part {
	return Part{Payee: Address([]byte(e[i*partSize:][:len(Address{})])), Amount: e.amount(i)}
}

func (e encodedParts) amount(i int) Amount {
	return Amount(be.Uint64([]byte(e[i*partSize+len(Address{}):][:8])))
}

func (e encodedParts) list() (parts []Part) {
	for i := range e.len() {
		parts = append(parts, e.at(i))
	}
	return parts
}

func (e encodedParts) sum() (sum Amount) {
	for i := range e.len() {
		sum = addCapped(sum, e.amount(i))
	}
	return sum
}

// check refuses parts that pay nothing or nobody, or that name a payee twice.
func (e encodedParts) check(payee Address) error {
	for i := range e.len() {
		part := e.at(i)
		if part.Amount == 0 {
			return errors.New("the amount of a part is zero")
		}
		if err := CheckPayee(part.Payee, part.Amount); err != nil {
			return err
		}
		repeated := part.Payee == payee
		for earlier := range i {
			repeated = repeated || e.at(earlier).Payee == part.Payee
		}
		if repeated {
			return fmt.Errorf("%v is named twice among the payees", part.Payee)
		}
	}
	return nil
}

// leg returns the leg number i of a payment whose first leg is the payee's own, and whose others are the parts.
func (e encodedParts) leg(own Posting, i int) (Posting, bool) {
	if i > 0 && i <= e.len() {
		part := e.at(i - 1)
		own.To, own.Amount = part.Payee, part.Amount
	}
	return own, i <= e.len()
}
