# Jitter made lanes refuse payments on idle links

> Area: load.

**Found by** an independent check of clients' histories: `history/jitter-refused-as-overloaded`.

**How it showed.** On links without any limit, whose delay varied from 10 to 80 ms, five validators refused 774 of 36,499 sends as `overloaded`.

**Cause.** The transport took each packet that was over 50 ms late for a queue, and cut its congestion window to a few packets. Sub-blocks then waited at their senders for up to 260 ms, and admission rightly braked.

**Fix.** A delay under 80 ms does not cut the window if a packet has met hardly any in the last 500 ms. A queue that stands, a larger delay and a loss cut it as before. The script now has no refusal.

**Cost.** A link that has just filled may queue for 80 ms instead of 50, for up to half a second. In 190 simulated runs on full or shrinking links, 5 had a drop and 10 a late verdict, against 3 and 12 before, which is within their noise.
Larger jitter, and a delay that suddenly grows, still cause [refusals](../../docs/known-issues.md#load).

**Test.** `TestOnlyADelayThatStandsOrIsLargeCutsTheWindow` in `internal/transport/congestion`.
