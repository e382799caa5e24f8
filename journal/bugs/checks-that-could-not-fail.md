# Several checks could not fail

> Area: tests.

**Found by** a model's reading of the tests.

**How it showed.** One test swept thirteen loaded weathers, and passed however many seeds broke a promise. Three seeds that had been kept for faults of progress asserted only safety.
No script passed `--strict`, or ran the twins among 40 validators. The runbook was skipped in silence without `jq`, as was the vector code on a processor without it. `TestRunbook` submitted an act until it was taken.

**Cause.** Any change to the protocol gives each seed another story, so tests that named seeds or counts had been loosened.

**Fix.** Each kind of miss in each weather has a recorded rate, from a hundred seeds, and a test of its own. That fails on a new kind, and on a count that the rate does not explain.
Twenty seeds cannot notice the cure of a miss that is rarer than one in five; the scorecard does. The three seeds must keep every promise.
`scripts/test` names both skips, and has the steps `strict` and `forty`. The runbook submits once, and passed four runs of four beside a load average of 50 to 130.

With `--strict`, and 40 validators on 32 idle cores, `proposer-dies`, `frozen-proposer`, `new-keys` and `slow-readers` passed three runs of three. `nineteen-cut-off` failed all three, as it does in 0.2.0.
In three more runs of that one, all violations were refusals, drops and late verdicts, first seen as the 19 returned. The step `forty` passed.

**Cost.** None to the product.

**Test.** `TestKnownIssuePromisesOnFullLinksAndMachines` and `TestSeedsThatOnceBrokeAPromiseKeepThemAll`.
