# After an order, an ordinary restart undid what the order had to keep

> Area: finality.

**Found by** an independent test of [an earlier fix](order-passes-over-a-validator-in-touch.md): `epochs/order-lets-an-ordinary-restart-undo-final`.

**How it showed.** Three validators on backups took an order, and waited for the blocks of a fourth that was in touch. A restart without `--accept-loss` removed that one, all three consented, and its final blocks were undone.

**Cause.** For a consent, the order still made the disk count as complete.

**Fix.** While the log lacks something that the order must keep, it does not count so if the disk is empty or a known copy, or if any peer has reported a lock beyond the restart's base.

**Not taken.** To go by the logs alone would stop the usual restart after a plain reboot, which drops entries that only a removed proposer holds.
So a copy that passes for current is still believed if the holder has rebooted, and has forgotten all its locks beyond the base. The operator has then vouched for a disk that was restored.

**Cost.** Until then a restart needs `--accept-loss`, or another order that gives the holder up. For an empty disk or a known copy, that is so even if the holder's lead was never locked. No format has changed.

**Test.** The script, and `TestAnOrderLetsNoOrdinaryRestartGiveUpWhatItMustKeep` and `TestAKnownCopyConsentsToNoOrdinaryRestartBeforeAnotherLog` in `internal/protocol/consensus`.
