# After two losses of power, sound disks waited for a lock that their logs held

> Area: halts.

**Found by** an independent test of [the fix that caused it](copies-forget-a-proven-read-node.md): `epochs/two-losses-of-power-make-sound-disks-wait`.

**How it showed.** Three validators lost power twice within a few seconds. A read node showed them the last lock, which none had saved, and then lost it too. The chain stood still until `disk trust`.

**Cause.** A disk that is started twice without voting looks like a copy, and a copy waited for the lock itself, even if its log held the block.

**Fix.** A log that reaches a lock's seq, in that term or a later one, holds its block, whichever disk it is on. So copies follow the same rule as other disks.

**Cost.** None.

**Test.** The script, and `TestALogHoldsAnOfferedLockByItsSeqAndTermAlone` in `internal/node/validator`, which tests the rule alone.
