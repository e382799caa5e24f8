# One validator that kept crashing stopped a cold start

> Area: halts.

**Found by** an independent test of [the fix that caused it](known-live-snapshots-resume-chain-past-a-read-node.md): `epochs/crash-looping-validator-stops-a-cold-start`.

**How it showed.** All five hosts rebooted with sound disks. One validator died 5 s after each start, and the chain stood still for as long as it did so.

**Cause.** Unproven disks wait until each peer has been in touch for 6 s, so that its read nodes can link. Every start of that peer, and every long cut, began the 6 s anew.

**Fix.** Such a peer will give its read nodes no longer spell. So the wait also ends once its short spells add up to 12 s.

**Cost.** A read node that follows only such a validator, and links in none of those spells, is [like one that is down](../../docs/known-issues.md#finality).

**Test.** `TestAValidatorThatKeepsCrashingDoesNotStopAColdStart` in `internal/node/validator`.
