# An ended node had no receipt for a kept act in its last, open block

> Area: answers.

**Found by** an independent test of recovery.

**How it showed.** An issuer could never learn whether its last issue had been kept.

**Cause.** `kestrel_act` looked only up to the last final block, and a base need not close one.

**Fix.** At an ended node it looks up to the base.

**Cost.** None that is known. It was not timed.

**Test.** `TestAnActIsKeptThoughItsVersionsBeginAgainAndItsBlockIsOpen`.
