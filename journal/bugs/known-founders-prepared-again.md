# Founders who were all prepared again ran a second chain

> Area: finality.

**Found by** a review of the first start, and shown by an independent test of the epochs: `epochs/known-founders-prepared-again`.

**How it showed.** Both founders lost their disks while they were cut off, and `disk init` was run on both. They began a second chain with the same id.

**Cause.** Only the data folder knew that the chain had begun.

**Fix.** The [record outside the data folder](known-old-disks-grown-network.md) knows it too, and makes a permission for the first start void. Founders who have lost that as well hold only what they held at the first start, and nothing can stop them.

**Cost.** Running a genesis again from its start, as in a test, means removing the records too.

**Test.** `TestAFounderThatIsPreparedAgainBeginsNoSecondChain` in `internal/node/validator`, and `TestAPermissionIsVoidIfTheChainIsKnownToHaveBegun` in `internal/protocol/consensus`.
