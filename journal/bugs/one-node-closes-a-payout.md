# One node's time closed a payout

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** A node told a time 36 days ahead. A new payout was refused as closed, with the advice to use another id.

**Cause.** The payout's record was confirmed, but was compared with one node's time.

**Fix.** The time comes from the header in the record's proof, or from two nodes. Expiries still follow one node's time, so a false one can keep new rows from being paid.

**Cost.** Two more calls before some refusals.

**Test.** `TestOneNodesTimeDoesNotCloseAPayout`, and its like in the SDK.
