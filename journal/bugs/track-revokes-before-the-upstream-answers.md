# `Track` revoked a receipt that a restart had kept

> Area: clients.

**Found by** reading the clients after [a like mistake in the nodes](tills-that-resume-together-get-a-false-conflict.md). It has no script.

**How it showed.** After a forced restart that undid nothing, a till's only node was one from a snapshot, whose upstream did not answer for 8 s. `Track` revoked a locked receipt.

**Cause.** Both clients ignored `kept_later`, and took that answer for a failure to show that the receipt was kept.

**Fix.** They ask again for up to 10 s. After that they still revoke, or else a liar or a dead upstream could keep an undone receipt on show. That was [mended later](track-takes-silence-for-a-loss.md).

**Cost.** A true revocation can come about 10 s later.

**Test.** `TestTrackWaitsForAnUpstreamToShowWhatARestartKept` in `client`, and "track asks again before it takes back a receipt" in the SDK.
