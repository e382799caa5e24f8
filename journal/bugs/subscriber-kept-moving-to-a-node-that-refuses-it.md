# A subscriber kept moving to a sliced node that refuses it

> Area: clients.

**Found** by an independent test of the index. One that listed a near sliced node and a farther full one reconnected about once a second, and was stale in half of its answers.

**Cause.** A subscriber moves on the word of a status, or of a standby without receipts. A sliced node serves both, and the lookout never heard that it had refused the accounts.

**Cure.** For 32 s after a node has said `pruned`, only a silence leads there. Go and TypeScript have the same rule.

**Cost.** Such a subscriber still tries that node, and so reconnects, every 32 s.

`TestASubscriberStaysAwayFromANearerNodeThatLacksItsAccounts` and `lacks.test.ts` fail without the rule.
