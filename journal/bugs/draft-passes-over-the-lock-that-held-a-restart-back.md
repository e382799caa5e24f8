# After a restart was held back, the next draft passed over the lock that had held it back

> Area: finality.

**Found by** an independent test of the epochs: `epochs/draft-passes-over-the-lock-that-held-a-restart-back`.

**How it showed.** A lost validator returned with later final payments, and held a forced restart back. The operators drafted another, and named that validator. The draft went back before its payments without a word, and could never be submitted.

**Cause.** The draft left out every lock that an earlier restart had undone, and took one that never began for such a restart.

**Fix.** If a named node holds a restart back, and another has gone on without it, the draft goes on from that other. It warns that the holders may need empty disks. If none of those who went on is named, it warns that their payments are undone.

**Cost.** None.

**Test.** `TestADraftGoesOnFromTheLockThatHeldARestartBack` in `internal/cli`.
