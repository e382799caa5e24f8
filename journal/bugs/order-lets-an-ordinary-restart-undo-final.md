# After an order, an ordinary restart undid what the order had to keep

**Found by** an independent test of [an earlier fix](order-passes-over-a-validator-in-touch.md): `epochs/order-lets-an-ordinary-restart-undo-final`.

**How it showed.** Three validators on backups took an order, and waited for the blocks of a fourth that was in touch. A restart without `--accept-loss` removed that one, all three consented, and its final blocks were undone.

**Cause.** For a consent, the order still made the disk count as complete.

**Fix.** It counts so only once the log has all that the order must keep.

**Cost.** Until then a restart needs `--accept-loss`, or another order that gives the holder up. That is so even if the holder's lead was never locked. No format has changed.

**Test.** The script, and `TestAnOrderLetsNoOrdinaryRestartGiveUpWhatItMustKeep` in `internal/protocol/consensus`.
