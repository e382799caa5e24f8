# `newHeads` skipped blocks in silence

> Area: answers.

**Found by** independent tests of the ledger and of read nodes: `ledger/eth-newheads-silent-gap` and `readers/newheads-silent-gap`.

**How it showed.** When a node caught up by a snapshot, its subscribers went from block 16 to block 401 without an error.

**Cause.** The loop stepped over every block that it could not read.

**Fix.** A block that cannot be read closes the watchers' connections, which is the only error that Ethereum's subscriptions have.

**Cost.** Those clients must connect again.

**Test.** `TestNewHeadsEndsRatherThanSkipWhatASnapshotLeftOut` in `internal/node/rpc`.
