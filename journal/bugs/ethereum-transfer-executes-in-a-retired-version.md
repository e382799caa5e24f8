# An Ethereum transfer executed in a retired version

> Area: answers.

**Found by** an independent test of the TypeScript library.

**How it showed.** On a chain in version 3, `kestrel_send` said that the operators must switch, while `eth_sendRawTransaction` moved 7.00.

**Cause.** Only `kestrel_send` checked the version. Transfers, and payments that another node passed on, took other ways into the lane.

**Fix.** The validator's `Submit` checks it, and every way leads through that. The node that is asked checks too, since the lane may run an earlier release, and since a lane's `behind` would put a transfer into the outbox.

**Cost.** One comparison for each payment.

**Test.** `TestAChainInARetiredVersionTakesOnlyTheSwitch`, for all four ways.
