# A test of separate hosts failed now and then, although the node was right

> Area: answers.

**Found by** CI: `TestSeparateHostsAgreeOnTheirFaultsAndMakeOneCheckedReport` failed with "the isolated validator refused nothing: map[behind:5]".

**How it showed.** The test kills the proposer for a second, and isolates validator 2 at 4 s. It then expected a `cut_off` refusal from anybody.

**Cause.** The test was wrong. The proposer is validator 2 in about a third of the runs, and the kill waits for a cue, so it can come late.
A validator needs [up to a second and a half](../../docs/consensus.md#rejoining) to rejoin. One that is isolated before that has never caught up, and
[the API](../../docs/api.md) has it refuse with `behind`, which also sends a wallet elsewhere. Killing validator 2 at 1.7 s gave `cut_off`, and at 1.9 s exactly CI's `behind: 5`.

**Fix.** The scenario, its timing and its seed are unchanged. The test now reads the run's history, and wants the refusal from validator 2 itself, after the isolation began.
It accepts `behind` only if that validator's log shows that it had not been voting for a slot by then.

**Cost.** None.

**Test.** The same one.
