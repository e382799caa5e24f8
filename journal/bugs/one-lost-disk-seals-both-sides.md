# One lost disk let both sides of a fork be sealed

> Area: finality.

**Found by** an independent test of seals.

**How it showed.** Two keys of seven ran twice. An honest validator lost its disk, rejoined on the other side, and completed a second seal.

**Cause.** It signed once it had rejoined, which takes the word of half of the validators, liars included.

**Fix.** It syncs a note to `record-dir` before it signs, and signs only on a chain that holds the note. Failing that, it needs a supermajority of the others' pledges. That rule alone was rejected, since sealing would end after any cold start. Without any note, the votes of all the others are enough too, or a third of the hosts could never be replaced together.

**Cost.** One sync for each block, beside the path of a payment. A validator on a new host does not seal while it is needed for a supermajority and another is down.

**Test.** `TestAValidatorThatLostItsDiskSealsOnlyWhereItCanHaveSignedNoRival`, and in the simulator `TestALostDiskBesideKeysThatRunTwiceSealsNoSecondHistory`.
