# The checker passed waits in silence that the first promise does not allow for

> Area: tests.

**Found by** an independent review of changes to the checkers.

**How it showed.** With 15 of 40 validators cut off, six reboots of a second halt the chain until the 15 return. So does one empty disk of four, with one validator cut off. `check` and `bench` said "0 violations", and nothing else.

**Cause.** [An earlier fix](checker-blames-the-wait-for-witnesses.md) counted every validator as down while it waits for witnesses. The promise exempts only those that were stopped for over 15 s. The other waits are known issues.

**Fix.** Slots without a block that only such other waits excuse are reported by name, as a known issue, if there are more than two in a row. With `--strict` they are a violation, also on a shared machine.
The refusals and late verdicts of that time are not listed one by one.

**Cost.** The two `old-backups` scenarios fail with `--strict`. The nodes are unchanged.

**Test.** `TestOnlyTheWaitAfterALongStopIsPromised` and `TestAKnownIssueIsNamedAndFailsAStrictCheck` in `internal/lab/check`.
