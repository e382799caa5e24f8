# After a restart, a kept validator with an empty disk carried on the old chain with the removed ones

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-restart-rejoins-removed`.

**How it showed.** A restart removed two of four validators that were cut off. A kept one lost its disk and could reach only them. The three ran the old epoch, and the same money was final on both chains.

**Cause.** An empty disk rejoined on the word of more than a minority. In a committee of even size that is exactly half: too few to run alone, and so a set that a restart may have left behind.

**Fix.** Unless every validator answers, an empty disk needs a majority of witnesses. So it never gives a majority to validators that lacked one. New keys for all kept validators would not have been enough, since the old key stays on the host until it is retired.

**Cost.** Availability: in a committee of even size, a validator with an empty disk waits if only half of the validators are there to vouch for it. A cure for that [was tried, and was unsafe](even-committee-waits-for-empty-disk.md).

**Test.** `TestAnEmptyDiskDoesNotMakeAMajorityOfTheValidatorsThatARestartRemoved`.
