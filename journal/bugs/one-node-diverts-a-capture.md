# One node diverted a capture

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A shop's first node added a part for its own address to a hold's record, and got 99.00 of a capture of 100.00. With a false `held`, a capture of all took 0.01. The node could also call an open hold closed.

**Cause.** Both libraries signed terms that they took from an unproven record.

**Fix.** A record is used only if it equals the proven receipts of the hold and its steps. Any other is read again with a proof. Where that is withheld, or the record is absent, two nodes must agree. An index can second a node that calls a hold closed.

A client's only node can call the receipt pruned and withhold the proof, as an honest private node does. In version 4 the ledger declines a capture of a stated amount that rests on a false record.
A capture of all, or in version 3 one of a hold with parts, then takes nothing unless an index agrees with the node.

**Cost.** A capture or release makes one more call. For a hold that is pruned, it waits about a second for finality and the proof, and at private nodes it fails until two answer. So does the verdict "closed" without an index. A shop with one private node and no index must state the amount of a late capture.

**Test.** `TestOneNodesRecordOfAHoldDoesNotDecideWhatIsSigned`, `TestOneNodeCannotCallAnOpenHoldClosed`, `TestAHoldThatNoNodeCanProveTakesTheWordOfTwo`, `TestAClientsOnlyNodeCannotMisstateAHold`, and their like in the SDK.
