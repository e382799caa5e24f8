# `key revoke` printed no list when it found no such key

> Area: answers.

**Found by** a review of [an earlier fix](no-such-key-removes-tills-and-guardian.md).

**How it showed.** The manual tells the owner of a stolen key to check the list that `key revoke` prints. If the key had left, and nothing went with it, there was none. That is just when a thief's keys may remain.

**Cause.** The command treated that answer as any other failure, although the revocation had executed.

**Fix.** It prints the list, and still exits with 2. With `--json` it prints nothing, as before.

**Cost.** The keys are read once more.

**Test.** `TestRevokingAnAbsentKeyListsThoseThatRemain`.
