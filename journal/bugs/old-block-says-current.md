# A read node passed an old or revoked block off as current

> Area: answers.

**Found by** four independent tests: `history/old-block-says-current`, `readers/old-block-answer-not-stale`, `ledger/old-block-passed-as-current` and `leads-clients/revoked-block-served-as-current`.

**How it showed.** `kestrel_block` with `sub_blocks` gave a block from seconds before, or partial blocks that the node had revoked, with `stale: false`.

**Cause.** The node read the block, waited for its upstream, and took its health from after the wait. Each method put its own `as_of` together, so each could get the order wrong.

**Fix.** `call.look` is the only place that notes a call's health, and `call.asOf` the only one that makes an `as_of`. A call that has waited is stale if the node was so before or after, or has revoked the position. A block that has itself been revoked is refused with `behind`.

**Cost.** None.

**Test.** `TestABlockThatWaitedForItsSubBlocksIsJudgedByWhenItWasRead` in `internal/node/rpc`.
