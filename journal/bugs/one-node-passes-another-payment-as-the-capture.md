# Another payment passed for a capture

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A node added a step to a hold's record, with the id of two strangers' payment. A capture of that reference succeeded at `sealed`, and took nothing.

**Cause.** The libraries proved the receipt that the record named, but compared only its parts with the call.

**Fix.** The receipt must be of this hold, amount and reference. The record itself is [checked too](one-node-diverts-a-capture.md), which covers a step that is said to be pruned.

**Cost.** None of its own.

**Test.** `TestAnotherPaymentDoesNotPassForAnEarlierStep`, and its like in the SDK.
