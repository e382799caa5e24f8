# One parent could make a sliced node deny an account or a record

> Area: answers.

**Found by** an independent reading of the promises.

**How it showed.** A parent answered a question for a final balance or record with nothing. The node passed that on, although its other parent could have proved the opposite.

**Cause.** The state tree cannot show that something is absent, so the node took the first parent's word.

**Fix.** Such an answer stands only once the other parent has been asked too, if that is current. A hub asks only a full node for this, since hubs may name each other.

**Cost.** A question about a final account or record that does not exist goes to both parents.

**Test.** `TestOneParentsWordDoesNotMakeAnAccountOrARecordAbsent`.

**What is left.** An only parent is believed: `TestKnownIssueAnOnlyParentCanDenyThatAnAccountExists`. A proof needs a state tree that is ordered by key.
Refusals have no proof either, and a send must not be repeated to check one. Nor can a node without a ledger check a provisional outcome or a foreign receipt's signer.
