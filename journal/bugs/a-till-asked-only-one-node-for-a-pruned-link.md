# A till asked only one node about a pruned link

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** On a private network, a wait for a paid link failed as `pruned`, although the second node had its block.

**Cause.** The till counted on the record's proof, which a private node refuses.

**Fix.** If that proof fails, the till goes on to its other nodes.

**Cost.** A failure is reported only after every node was asked.

**Test.** `sdk/typescript/test/till.test.ts`.
