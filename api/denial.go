package api

import "kestrel/chain"

// The key that signed has no authority for the payment. The code is this one plus the [chain.Denial].
const codeDenied Code = 1300

func init() {
	for denial := chain.Denial(1); denial <= chain.LastDenial; denial++ {
		Kinds[codeDenied+Code(denial)] = Kind{denial.Name(), RetryNever}
	}
}

// Deny returns the refusal of a send whose key has no authority. It says nothing about the purchase, which another key can pay.
func Deny(denial chain.Denial) *Error { return Refusef(codeDenied+Code(denial), "%v", denial) }

// Denial undoes Deny. It is zero for any other code.
func (c Code) Denial() chain.Denial {
	if c <= codeDenied || c > codeDenied+Code(chain.LastDenial) {
		return 0
	}
	return chain.Denial(c - codeDenied)
}
