# `Track` took silence for the loss of a receipt

> Area: clients.

**Found by** a review of [an earlier fix](track-revokes-before-the-upstream-answers.md), which left it open. It has no script.

**How it showed.** After a forced restart that undid nothing, a till's only node lacked the hashes, and its upstream was silent for over 10 s. `Track` revoked a locked receipt. It did so at once if the upstream lacked the hashes too.

**Cause.** Both clients had two outcomes for three cases. Whatever was not proven to be kept counted as undone.

**Fix.** A revocation needs a path to the restart's base that begins with another hash. With no path either way after 10 s, `Track` ends with an `UndecidedError`, whose cause is `ErrInDoubt` or `InDoubtError`.
It does not wait for longer, because a till would go on showing the receipt meanwhile.

**Cost.** A receipt that really was undone is only called doubtful while no node can prove that. A till must know the new cause: it is the one error that speaks against a locked receipt.

**Test.** `TestTrackWaitsForAnUpstreamToShowWhatARestartKept` in `client`, and "track says that it cannot know" in the SDK. Two tests of the SDK used to get their revocation without a proof, and now supply one.
