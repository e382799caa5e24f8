# New keys freed a validator to seal a second side

> Area: finality.

**Found by** an independent test of the fixes.

**How it showed.** A validator lost its disk, and rejoined on a fork's smaller side. The operators there replaced the absent validators' keys, and it completed their handover.

**Cause.** It took the new committee's pledges and votes as proof that no rival could be sealed, and missed only validators that had been removed.

**Fix.** Pledges vouch for nobody while a handover is lacking, and votes only if every key that has left has signed it. A waiver lifts that, but not for a validator whose note names a rival.

**Cost.** A validator on a new host seals later while a handover is lacking.

**Test.** `TestNewKeysVouchForNobodyBeforeTheirHandover`.
