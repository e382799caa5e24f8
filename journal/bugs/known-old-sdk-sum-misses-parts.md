# A sum in the old SDK misses a split's other parts

> Area: clients.

**Found by** an independent test of upgrades.

**How it shows.** An account pays 100.00 with a part of 30.00. The SDK of 0.1.0 adds up 70.00 from an index.

**Cause.** It knows only `amount`, which is the payee's own part.

**Not fixed.** Its request is byte for byte that of 0.2.0's SDK, which must get this answer: see [what cannot be recognized](../refusing-old-programs.md#what-cannot-be-recognized).

**Test.** None: programs of 0.1.0 are [no longer supported](../room-in-version-5.md#old-programs).
