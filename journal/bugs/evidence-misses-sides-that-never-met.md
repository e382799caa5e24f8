# `evidence collect` convicted nobody if the sides had not met

**Found by** an independent test of seals.

**How it showed.** Two keys of seven pledged on both sides of a partition, and no node offered proof of it.

**Cause.** The smaller side has only single pledges, which a validator saved only once it had halted on the fork.

**Fix.** It saves the latest pledge of each seat whenever over two blocks are unsealed, and when it stops signing.

**Cost.** One small write for each block while sealing is paused.

**Test.** `TestPledgesThatMakeNoSealAreKeptAsTestimony`.
