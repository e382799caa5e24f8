// Package attest shares the checking of payers' signatures among the validators.
//
// Fewer than a third of them lie, so a sub-block is good once a third have checked it: one of those is honest.
// Its owner and its proposer count, since an honest one of either has checked it before signing. For the
// rest, each validator checks a share of every partial block, and then tells the others in an Attestation.
// It votes only for what it has checked itself, or enough others have. What they have not done in time, it does itself.
//
// Who checks what decides only the cost. Safety rests on Book.Cleared alone. The package is pure.
package attest

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
)

// Needed returns how many of a committee's members include an honest one, if fewer than a third lie.
func Needed(members int) int { return (members + 2) / 3 }

// spare returns how many more than are needed check each sub-block, so that one who is late or has just died holds up nobody.
func spare(members int) int { return max(members/20, 1) }

// isShare reports whether a validator is among the first so many of the able ones, in an order that each
// sub-block draws anew. So the work is even, and validators who disagree on whether one is able agree on nearly all.
func isShare(self chain.Validator, sub *chain.SubBlock, able, signers spread.Set, seats, count int) bool {
	own := rank(self, sub)
	for v := range chain.Validator(seats) {
		if able.Has(v) && !signers.Has(v) && rank(v, sub) < own {
			count--
		}
	}
	return count > 0
}

// rank is no secret, and an owner can choose its sub-block's id. That gains it nothing: it takes an honest checker to reach Needed.
func rank(v chain.Validator, sub *chain.SubBlock) uint64 {
	const golden = 0x9e3779b97f4a7c15 // an odd multiplier that spreads consecutive numbers evenly
	x := binary.BigEndian.Uint64(sub.ID[:]) + uint64(v)*golden
	x = (x ^ x>>32) * golden
	return (x ^ x>>32) * golden
}
