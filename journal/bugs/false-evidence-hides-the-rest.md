# One piece of evidence that failed hid the rest from a read node

> Area: finality.

**Found by** reading the code. No script shows it.

**How it showed.** A read node dropped all that followed the first piece which it could not verify.

**Cause.** It took such a piece for a lie. But an honest upstream may hold evidence of an epoch that the read node does not know.

**Fix.** It skips the piece, and gives up only after 512 of them.

**Cost.** An upstream that lies can cost it about 1,000 signature checks a second, while clients ask for evidence.

**Test.** `TestEvidenceThatFailsDoesNotHideWhatFollows` in `internal/node/reader`.
