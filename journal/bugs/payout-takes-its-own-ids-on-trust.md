# A payout took its own rows' ids on trust

> Area: clients.

**Found by** an independent record of what clients get from a node that lies.

**How it showed.** A node hid that an earlier run had paid a row, and then reported this run's decline as paid. Go and TypeScript then gave the row the declined purchase's id. No row was paid twice, or called paid when it was not.

**Cause.** One proof covers all rows: that of the payout's record, with their count, total and list. It does not say which purchases paid them.

**Fix.** A run's own ids are confirmed like those of other runs, and dropped if they cannot be. Up to 256 rows get a proof each. More take the records on which two nodes agree, and a proof each if a second node is not to be had.

| also weighed | why not |
|---|---|
| Trust the ids if no row was paid before the run | That has [no proof](a-dry-run-stated-a-nodes-word-as-fact.md), and a rival run can pay meanwhile. |
| The record also sums the hashes of the paying purchases' ids | The one proof would then cover the ids too, at any size. But it changes version 5's state and the vectors. |

**Cost.** Up to 256 proofs, or one more read of the rows at two nodes. In one run each on a devnet, the whole command took 1.1 s for 250 rows, and 8.6 s for 10,000, of which 7.1 s are its pace.

**Left.** The ids of over 256 rows are the word of two nodes, or of a client's only one. They passed for proven at first, and are now marked: `IDUnproven`, `idUnproven`, and a count in the command's report.

**Test.** `TestANodeCannotGiveARowTheIDOfThisRunsDecline`, its like in the SDK, `TestTheIDsOfALargePayoutAreMarkedUnlessTheyAreProven` and `TestALargePayoutKeepsItsIDsWhileOneOfTwoNodesIsDown`.
