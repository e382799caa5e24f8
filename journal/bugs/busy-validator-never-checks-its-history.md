# A validator that was never idle never read its history back

> Area: storage.

**Found by** an independent reading of the code. It has no script, since it takes a lasting overload.

**How it showed.** In a test, a busy validator never found damage, and went on counting as a holder. After a start it would never have counted as one, and no alert said so.

**Cause.** The scrub waited for the node to be idle after each step. `KestrelHistoryMissing` leaves out a node that is only unchecked.

**Fix.** A busy node pauses for 100 ms after each step, and goes on. `KestrelHistoryUnchecked` fires after a day.

**Cost.** An overloaded node reads up to ten steps a second, each of about 1 MiB or 64 rows of history. The effect on its load was not measured. It still fetches and mends only while it is idle.

**Test.** `TestANodeThatIsNeverIdleStillReadsItsHistoryBack` in `internal/node/backfill`, and `deploy/alerts_test.yml`.
