# After a cut, a validator that the majority needed waited twice for nothing

> Area: load.

**Found by** an independent check of clients' histories: `history/known-flapping-one-way-cuts`.

**How it showed.** Another two of five validators lost one direction every 2 s. Nothing was final for up to 1.9 s, although three were always connected.

**Cause.** Each change made the majority need a validator that had just been cut off. Traces showed two waits.

- It asked for history as soon as datagrams passed. The request or its answer was written to a TCP connection that had stalled in the cut, and was then replaced. It asked again only after a second.
- History brought it to the lock. The leader was eight partial blocks beyond that, and an entry for each election, but a follower asked only for a tail of eight entries. So both waited for the next failover.

**Fix.** A first request that has had no answer for 300 ms and a round trip is repeated once, if the source's heartbeats come promptly. A follower allows for the elections' entries too.

In three runs of the script the longest gap was then 0.85 to 1.1 s. In a fourth, on busy processors, it was 1.7 s. The same cuts on the virtual clock then showed two more waits, in the election.

- After three rounds without a lock, every other round goes to the runner-up. With a bare majority and a shorter log it could not win, and the round took up to 830 ms. It now gets a round only if it can win.
- A new leader closed an overdue block, named itself, and campaigned at once. Its voters still lacked earlier entries, which a candidate does not send, and waited 230 ms for them. It now first locks something in its term.

Of 832 changes of the cuts, nine had left a gap of over 1.5 s, the longest of 1.9 s. Now the longest is 1.4 s.

**Cost.** A source that is merely slow may send its first answer twice.

**Test.** `TestARequestForHistoryThatIsLostAfterACutIsSoonRepeated` and `TestALaggardThatIsNeededGetsTheWholeTailWithoutAnotherFailover` in `internal/protocol/consensus`, with `TestALeaderThatNamesItselfFirstBringsItsVotersUpToDate`.
`TestNoRoundGoesToARunnerUpThatCannotWin` is in `internal/protocol/election`.

**What was open at commit 55fcbc4c.** One-way cuts keep changing, or a crash leaves a bare majority in an overload. Verdicts take up to 1.9 s. Shown by `flapping-cuts.json`.
