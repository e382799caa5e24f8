# Reading a three-minute history back took longer than `act submit` waits

> Area: tests.

**Found by** `TestRunbook`, in two runs of two on a machine with a load average over 100. The step with that test had failed once in CI, whose log kept only its end.
No other test of that step failed in those runs, so this is the likely cause, and not a proven one.

**How it showed.** The act that removes the fifth validator ended after a minute with `the validators that stay are reading their history back`.

**Cause.** The act needs a round of reading that began after it. A routine round that was under way had to finish first.
The next then rested four times as long as it worked, and a starved process counts its waits as work.

**Fix.** An act ends a round that nothing else waits for. Its own round does not rest in its first ten seconds.
The test also assumed that one `submit` is enough, which the runbook does not promise. It now submits again after that one refusal, as the runbook says, and still fails after five minutes or on any other error.
`scripts/test` repeats the failed tests at the end of its log.

**Cost.** A removal takes one core of each validator for up to ten seconds.

**Test.** `TestAnActEndsOnlyAScrubThatNothingWaitsFor` in `internal/node/backfill`. Work takes no time on the virtual clock, so the rests have no test.
