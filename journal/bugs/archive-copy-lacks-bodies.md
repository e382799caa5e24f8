# A node on another's folder lacked signed payments for good, and reported none missing

> Area: storage.

**Found by** independent tests of read nodes and of earlier leads: `readers/archive-copy-lacks-bodies` and `leads-core/validator-on-reader-folder`.

**How it showed.** An archive on the copy of a validator with `retain-bodies`, or a validator on a read node's folder, showed `kestrel_missing_blocks 0` and never asked for the sub-blocks.

**Cause.** Only listed partial blocks counted as lacking them. Neither pruning nor a read node lists any.

**Fix.** A node that keeps more than its folder was meant to surveys the history in the background, and lists what is lacking. All that it has not surveyed counts as missing.

**Cost.** A folder of format 5 is surveyed once, and the gauge is above 0 until then.

**Test.** `TestAValidatorMayLeaveOnlyOnceAnotherHoldsItsHistory` in `internal/node/backfill`.
