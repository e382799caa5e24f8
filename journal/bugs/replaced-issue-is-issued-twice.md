# `act submit` called a new draft safe after the issue's replacement had taken effect

> Area: answers.

**Found by** a test that followed the leads in the core: `leads-core/replaced-issue-is-issued-twice`.

**How it showed.** An issue was refused, and replaced with `--from-version` as advised. One of the two took effect. For the other, `submit` said that it was safe to draft again, and the money was issued twice.

**Cause.** Every rival for the version was taken for an unrelated act, although replacing an act makes a rival with the same purpose.

**Fix.** The error carries the winner's receipt, and `submit` prints what that did. If it took effect, and has the same reference or makes the same change, `SafeToDraftAfresh` and `safeToSignAfresh` say no, and `submit` exits with 8. No program can tell a replacement that differs in everything, so for other winners the advice names that condition.

**Cost.** A new exit code. Two equal issues without a reference can no longer be told from a replacement, so the loser is not called safe to draft again.

**Test.** `TestANewDraftIsNotSafeIfTheActsReplacementTookEffect` in `client`, `TestSubmitTellsAnOldActThatExecutedFromOneThatDidNot` in `internal/cli`, and the SDK's `issuer.test.ts`.
