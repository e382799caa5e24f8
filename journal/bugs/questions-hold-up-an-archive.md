# A stranger's questions held up an archive's answers to everybody

> Area: strangers.

**Found by** following up the cost of [an earlier fix](stranger-stops-all-pruning.md): `operator/questions-hold-up-an-archive`.

**How it showed.** One address asked an archive what it holds, on 11,000 connections. Another waited 18 s for the same answer, which is longer than a validator with several archives waits before it gives up pruning.

**Cause.** All requests for history waited in one line, and nothing bounded one address's part of it. One address could also hold all eight places for large answers.

**Fix.** An address has at most four such questions in that line, and four other requests. The rest wait behind its own. The same question then took 75 ms.

**Cost.** Archives behind one address share four places. Two addresses can still hold all eight, so an archive that validators name should set `relay-to`.

**Test.** `TestOneAddressCannotKeepAnArchiveFromAnsweringOthers` in `internal/node/backfill`.
