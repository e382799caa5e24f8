# After one refused poll, an index gave only five balances at once

> Area: index.

**Found by** an independent test of [an earlier fix](far-index-exceeds-its-documented-rate.md), which had caused it: `clients/one-refused-poll-rations-bursts-for-an-hour`.

**How it showed.** For an hour, a near index refused 15 of 20 balances that were asked for together, although its token had room.

**Cause.** The ration's burst was 5, whatever its rate.

**Fix.** The burst is a second's ration.

**Cost.** None.

**Test.** `TestARationAllowsASecondsBalancesAtOnce` in `internal/index`.
