# A sliced node ended a login's stream, and understated a revocation

> Area: answers.

An independent record of tills through changes of home found both.

**A shop that logged in with its key lost its stream when it moved,** or when its node was down and it tried another home's. The node answered `unauthorized` for an account that it could not judge, and clients give up on that.
It now answers `pruned`, for a wrong key too, so that a stranger still cannot tell the members. A guardian that asks for its ward's keys gets the same.

That alone would have left a gap: only the old home has the receipts before the move, and it no longer took the login. So it now asks its parents for the keys of an account that has moved within its history.
It sees no later change of those, and keeps them for a second. That is how long a revoked key can still read there.

**A revocation listed no receipts, and did not say `incomplete`,** at a node that had not held the accounts. Ending the subscription first would not do: if the move itself is revoked, neither home has all the receipts.
The event is now `incomplete` unless the node held the accounts at the fork, and none of them moved within what is revoked.

The tests are in `internal/node/sliced`: `keys_test.go` and `moves_test.go`.
