# A slow receipt had a capture refused

> Area: clients.

**Found by** a review of [an earlier fix](one-node-diverts-a-capture.md).

**How it showed.** A shop's only private node took 1.6 s to prove a hold's receipt. A capture of all then took nothing, and asked for a second node. Any capture failed if one of two private nodes was down and the other that slow.

**Cause.** The libraries give the receipts 1.5 s, since an invented step would stay pending, and then turn to the record. A private node cannot prove that.

**Fix.** If the record cannot be confirmed, they ask for the receipts again, for up to 20 s.

**Cost.** A refusal takes one more question, and up to 20 s more if a node has invented a step.

**Test.** `TestASlowReceiptProvesAHoldThatNoSecondNodeCanConfirm`, and its like in the SDK.
