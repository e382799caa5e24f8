# In a backlog, `hold.expired` got a lower sequence than `hold.placed`

> Area: index.

**Found by** an independent test of the index.

**How it showed.** A group's file came back after 30,000 payments. Holds that expired meanwhile had "open" as their latest word.

**Cause.** Payments were worked off a thousand at a time, while the ends of holds and requests went to everybody at once.

**Fix.** An endpoint that is still owed payments is told of no end. Those that concern it are noted in `missed`, and follow its backlog.

**Cost.** They come later.

**Test.** `TestAHoldsAndARequestsEndComeAfterTheirPaymentsInABacklog`.
