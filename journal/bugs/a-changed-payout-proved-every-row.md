# A changed payout proved every earlier row

> Area: clients.

**Found by** an independent test of the fixes to payouts.

**How it showed.** At 60 ms from its nodes, a dry run of 20,000 paid rows, or a run with one more, took 85 s. Version 0.2.0 took 6.

**Cause.** So that one node could not call a changed row paid, each earlier row needed its receipt's proof, 16 at a time.
More at once would not do: an old proof counts as 50 calls, so the limits in `deploy/` allow 100 a second.

**Fix.** Over 256 earlier rows are confirmed by their records, if two nodes agree on those. Otherwise they get a proof each.
A client's only node is believed: it could avoid those proofs anyway, by calling the receipts pruned. So we dropped a further step, which proved all rows at once by the name of the earlier list.

**Cost.** That run now takes 17 s. Two nodes that lie together can now misstate such rows although a third is honest. While only one of several nodes is in reach, the run is as slow as before.

**Test.** `TestManyEarlierRowsDoNotCostAProofEach` and `TestOneNodeCannotCallAChangedRowPaidAmongMany`, and their like in the SDK.
