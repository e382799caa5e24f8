# A removed validator's handovers got stuck after many epochs

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** One of three validators was down during ten changes, or lost its disk after twenty. It was removed, and started again to hand over. Sealing never resumed.

**Cause.** A removed validator has only calls. In those, each end sent its first eight incomplete handovers and its last eight. One that was complete at one end, and older than those, never reached the other.

**Fix.** Each end remembers which handovers the other showed to be incomplete, and sends its own votes for those, in the same call or the next. The messages are unchanged.

**Cost.** Up to eight more handovers in a call.

**Test.** `TestEveryHandoverReachesTheOtherEndWhoeverDials` in `internal/node/epochsync`.
