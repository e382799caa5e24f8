# `act submit` gave up while the validators were still reading their history back

> Area: storage.

**Found by** `TestRunbook` in CI, on a slow machine. [An earlier fix](reading-back-outlasts-submit.md) had only moved the limit.

**How it showed.** The removal of a validator ended after a minute with exit code 5. By then the test's payer had also run out of money, since its 1,000.50 lasted about 500 s.

**Cause.** The reading that an act waits for hurried for ten seconds. Then it took a fifth of the time, and on a busy node paused for 100 ms after each 64 rows.
So a history that needed eleven seconds took minutes. And `act submit` could not tell a slow reading from one that stood still.

**Fix.** While an act waits, the reading takes all of one core's time, or half on a busy node. Validators tell each other how many steps they have taken, and the refusal has the sum as `progress`.
`act submit` gives up only after a whole `--timeout` without any. A round that is repeated after a failure does not count, so it never waits for ever.
The test is now three networks side by side, whose payer cannot run out.

**Cost.** A removal takes up to one core of each validator until one that stays has read everything. `--timeout` no longer bounds such a wait.

**Test.** `TestAScrubThatAnActWaitsForNeverStopsHurrying` and `TestAWaitShowsTheProgressOfThoseWhoStay` in `internal/node/backfill`, and `TestSubmitWaitsForAsLongAsTheValidatorsGetOn` in `internal/cli`.
