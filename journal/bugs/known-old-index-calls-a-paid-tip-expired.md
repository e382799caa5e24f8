# An old index called a paid tip expired

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** An index of 0.1.0 for one account began in a chain's first minute. It stored a tip without its terms, and called the request expired even once it was upgraded.

**Cause.** A node took it for a till.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The index stores nothing until it is upgraded.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestAChainThatBeganInVersion3RefusesOldClients` and `TestAChainThatBeganInVersion3RefusesThePreviousRelease`.
