# `retain = 720.0` meant 720 nanoseconds

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/retain-decimal-is-nanoseconds`.

**How it showed.** A validator with that line in its settings started without a word, and pruned its history.

**Cause.** Whole numbers in the file were passed to the flags' parser as text, and others as numbers, which it takes for nanoseconds.

**Fix.** All numbers are passed as text, so a duration without a unit is refused.

**Cost.** None.

**Test.** `TestAFlagWinsOverTheEnvironmentAndThatOverTheFile` in `internal/cli`.
