# A validator that fell behind as the successor never caught up

> Area: load.

**Found by** the simulator, in seed 42 of the weather `overload-sites`.

**How it showed.** 16 s after an overload had ended, one validator still had the lock of 20 s before, and its lane refused everything.

**Cause.** Its head named it as the next proposer. So it went on guessing at the sub-blocks of the lanes that it heard late, and its peers sent it up to 1,700 a second.
Those filled its link, which made more lanes seem late. With UDP blocked, the history that it needed waited behind them.

**Fix.** A validator takes itself for the proposer or the successor only while no peer has locked more than a block beyond its head.

**Cost.** None that the scorecard shows. That validator's lane still refuses two seconds after the overload, [while it catches up](../tracing-full-links.md).

**Test.** `TestASuccessorThatWasLeftBehindStopsAskingForSubBlocks` in internal/protocol/consensus.
