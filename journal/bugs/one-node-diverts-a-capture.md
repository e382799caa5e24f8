# One node diverted a capture

**Found by** an independent test of the clients.

**How it showed.** A shop's first node added a part for its own address to a hold's record, and got 99.00 of a capture of 100.00. With a false `held`, a capture of all took 0.01. The node could also call an open hold closed.

**Cause.** Both libraries signed terms that they took from an unproven record.

**Fix.** A record is used only if it equals the proven receipts of the hold and its steps. Any other is read again with a proof. Where that is withheld, or the record is absent, two nodes must agree. An index can second a node that calls a hold closed.

It stays open for a client whose only node calls the receipt pruned and withholds the proof. An honest private node does just that, so refusing would stop every late capture there.

**Cost.** A capture or release makes one more call. For a hold that is pruned, it waits about a second for finality and the proof, and at private nodes it fails until two answer. So does the verdict "closed" without an index.

**Test.** `TestOneNodesRecordOfAHoldDoesNotDecideWhatIsSigned`, `TestOneNodeCannotCallAnOpenHoldClosed`, `TestAHoldThatNoNodeCanProveTakesTheWordOfTwo`, and their like in the SDK. `TestKnownIssueAClientsOnlyNodeCanMisstateAHold` is expected to fail.
