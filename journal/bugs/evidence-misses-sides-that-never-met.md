# `evidence collect` convicted nobody if the sides had not met

> Area: finality.

**Found by** an independent test of seals.

**How it showed.** Two keys of seven pledged on both sides of a partition, and no node offered proof of it.

**Cause.** The smaller side has only single pledges, which a validator saved only once it had halted on the fork.

**Fix.** It saves the latest pledge of each seat whenever over two blocks are unsealed, and when it stops signing.

**Cost.** One small write for each block while sealing is paused.

**Test.** `TestPledgesThatMakeNoSealAreKeptAsTestimony`.

## A key that only votes

**How it showed.** The same test still named nobody, also once the sides had met. Its copies of the two hosts had renamed their key files, so they found no note, and pledged nothing. They had forked the chain by their votes alone, as a thief would.
The first guess was that the pledges were lost again. Printing each node's testimony showed that there were none.

**Why votes are no proof.** An honest validator votes for a block, never hears that it is locked, and then follows a later proposer whom liars have elected. It is then in the certificates of both sides.
A pledge on one side beside a later vote on the other proves no more, since the validator may have caught up in between. A proof would take the signed votes of each election, which nobody keeps.

**Fix.** Without a proof, `collect` names the keys that are in a lock or a pledge of each of two sides, and calls them suspects. It still exits with 3, and saves nothing.

**Test.** `TestEvidenceNamesTheKeysOfBothSidesAndConvictsThoseThatPledgedOnBoth` in `internal/cli`.
