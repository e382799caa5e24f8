# A node chose the rules that a client went by

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** A node left `protocol` out of the genesis. As a wallet's only node, it got a paid request called declined. As the first of two, it got a use of a printed code signed without a fence, which paid after a later decline.
A node that agreed with a fast device's clock got such a use signed that outlasted its fence.

**Cause.** A genesis has the same id without its version, and [the earlier fix](a-wallet-went-by-the-protocol-that-one-node-named.md) only asked other nodes, and only before a refusal. A printed code was signed by an unproven time.

**Fix.** An anchor does not verify if its header names a later version than its epoch is said to run, so such a node can prove nothing.
A use of a code waits for a final block near its time, and while the chain seems to have no fences that block must be a new one.
The branches for versions that take no payments are gone from requests, captures, keys and payouts.

**Cost.** A client's first use of a printed code takes one more round trip. In version 4 each use does, and each attempt at a link. `NewRequest` no longer refuses a link on a chain that takes no payments anyway.

**What was left.** A node could still pass off an old decline as new: see [its own entry](a-clock-dated-a-decline.md).

**Tests.** `TestANodeThatHidesTheProtocolHidesNoPayment`, `TestANodeThatHidesTheProtocolGetsNoUseOfACodeWithoutAFence`, `TestALateTimeLetsNoAttemptOutlastAFence`, and their like in `request-pay.test.ts`.
