# An ended chain's node of 0.2.0 had a kept act called lost

> Area: answers.

**Found by** a review of [the fix at the node](kept-act-in-open-block-has-no-receipt.md).

**How it showed.** `act submit` called a change of operators lost, although it was in the last, open block that the successor had kept.

**Cause.** Such a node searches only closed blocks, and its denial has the form of a true one.

**Fix.** After a denial, the client reads the open block itself.

**Cost.** That needs the right to read all receipts. At a private node, a caller without it no longer learns that such an act is lost, if the last block is open.

**Test.** `TestAnActIsKeptThoughAnOldNodeOverlooksTheOpenBlock`.
