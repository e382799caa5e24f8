# Transfers that were sent at once went one round trip at a time

> Area: answers.

**Found by** an independent test of the ledger: `ledger/eth-burst-one-round-trip-each`.

**How it showed.** Of 500 transfers through a read node 80 ms from its validator, 12 a second were accepted, and after 30 s the rest failed with `outcome unknown`.

**Cause.** A transfer was offered only once the acceptance of the one before had come back. A call that ran out of time made a last offer whose answer it could not wait for.

**Fix.** A transfer is offered as soon as the one before has left, within the lane's window of 256. If the lane meets them out of order it refuses the later ones, which follow again (go-back-N). A call that runs out of time makes no further offer, so its refusal is certain.

**Cost.** After a reordering or a refusal, up to 256 transfers have their signatures checked again.

**Test.** `TestTransfersSentAtOnceShareTheirRoundTrips` in `internal/node/eth`.
