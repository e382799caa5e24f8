# A validator that moved, needed `disk trust` and moved back proved an old disk

> Area: finality.

**Found by** a review of rejoining, and shown on real processes by `epochs/moved-trusted-and-back`.

**How it showed.** One validator of three was cut off. Another moved to a new host, was trusted there, and finalized a payment. Within 15 s it was back on its first host, and undid that payment with the one that had been cut off.

**Cause.** A marker is believed because more than a minority of the peers would know of any other machine in the seat. An operator's word lets a machine vote with one witness fewer.

**Fix.** With absent validators, the order is taken only once the process has run for as long as a marker counts. Any marker that another host held when it started has then expired. The command waits for that.

**Cost.** `disk trust` takes up to 15 s after a start.

**Test.** `TestAStandInThatIsTrustedOutwaitsTheMarkerOfTheFirstHost` in `internal/node/validator`.
