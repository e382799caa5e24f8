# The runbook gave a far index too small a rate

**Found by** an independent test of the clients: `clients/far-index-exceeds-its-documented-rate`.

**How it showed.** An index 440 ms from its node, with a token for the runbook's 60 calls a second, was refused and called itself stale.

**Cause.** Its polls had been raised from 10 to at most 50 a second, and the runbook had not followed.

**Fix.** The runbook says 100. The code is unchanged.

**Cost.** A token that was made for 60 must be raised if its index is over 350 ms away.

**Test.** The script, which takes the runbook's new rate. It still fails with `60` in its place.
