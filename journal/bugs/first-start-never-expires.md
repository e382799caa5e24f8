# `resume --first` began a chain again, however old it was

> Area: finality.

**Found by** the project's own reviews, and shown by an independent test of recovery.

**How it showed.** All founders were rebuilt by the steps of the installation. With no read node in reach, they began a second chain under the same id.

**Cause.** Rebuilt founders hold just what new ones do, and the order never expired.

**Fix.** A genesis names a day from which `--first` is refused. A chain that has truly never run loses nothing by a new genesis, so both cases can be refused.
We first kept the day in a file beside the genesis. But each host builds its own genesis, and so would renew the file. From version 4 the chain id covers the day, and a later one gives another chain.
The file remains for earlier versions and for successors. A folder of 0.2.0 lacks it, and so is refused.

**Cost.** Operators must agree on one more input, and a launch that slips needs a new genesis. The check trusts one host's clock.

**Second fix.** That left the days before, and a genesis of version 3 or earlier that is built anew. The validator that takes the order must now [show that it has never begun the chain](../signing-the-order.md), which a rebuilt one cannot.

**Test.** `TestAGenesisCanBeBegunOnlyInItsTime`, `TestOnlyAMemoryOlderThanTheChainBeginsItWithoutTheOperators` and `TestRebuiltFoundersDoNotBeginAGenesisWhoseDayHasPassed`.
