# A witness that has restarted believes a late status of an ended process

> Area: finality.

**Found by** the simulator, as seed 9300103 of `storm-seals` at 64c66e6e. The seed has since come to tell another story, and passes.

**How it showed.** Of five validators one was dead and one empty. A third restarted on a sound disk, and was told that another machine had replaced it. The chain waited for the dead one.

**Cause.** That validator had lost its disk two seconds earlier. A status from before that reached a witness just after the witness had restarted. It was from a rejoining process, and such a one is saved as the latest incarnation even if it answers nothing of ours.
A witness remembers which incarnation it has replaced, and so ignores such a status, but only until it restarts.

Real datagrams are keyed by their link's session, so none outlives its receiver's process. It has not been shown with real processes.

**Attempt.** We saved an incarnation only from a live status. The tests of `consensus` and `election` pass with that. It adds up to a round trip to every start on an unproven disk, and changes the timing of nearly every simulated run.
It has not been through the sweeps and the planted bugs, so it was not kept. It is the cure to try first.

**Test.** `TestKnownIssueAWitnessThatRestartedBelievesALateStatusOfAnEndedProcess` in `internal/protocol/election`.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
