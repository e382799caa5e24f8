# A lost disk made an old settlement cover a new fork

> Area: finality.

**Found by** reading the code for settled forks, and shown by `epochs/emptied-validators-date-a-settlement-anew`.

**How it showed.** Two of three validators got old disks below the settled seq, and a wrong `disk trust` forked the chain again. Only the third halted. The two ran on without a final payment, and reported nothing.

**Cause.** The setting covers the forks that had happened when a node first started with it. That date was kept only in the data folder, so each new disk moved it on.

**Fix.** The validator's record keeps the date too, and a disk that has none for this value takes it from there.

**Cost.** Format: the record has a field `forks_settled_at` once a fork is settled, and an earlier build takes such a record for a damaged one. A validator that has lost its record as well still dates the settlement anew.

**Test.** `TestABackupFromBeforeASettlementCountsAsEmptyOnceTheValidatorHasGoneOn` in `internal/node/validator`.
