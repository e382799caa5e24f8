# A second chain's payment executed in the first

> Area: finality.

**Found by** the simulator, in one of 1,100 fresh seeds of `storm-founders`.

**How it showed.** Rebuilt founders began a second chain on a mistaken `--first`. One was then emptied, and found the true chain. Another still sent it a sub-block, which it passed on to the true chain's proposer.

**Cause.** Both chains have one id, and the founder still had its key. Its lane had no higher mark in the true chain, so the sub-block was valid there.

**Not fixed, and no fix was tried.** The payer did sign the payment, and the true chain executes it at most once. But the second chain's verdict says nothing about that, so a wallet that was told no there may have paid.

**Cost.** None.

**Test.** `TestKnownIssueASecondChainsPaymentExecutesInTheFirst` is expected to fail.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
