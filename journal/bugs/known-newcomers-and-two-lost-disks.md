# Newcomers that had never voted counted as lost disks

> Area: halts.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-newcomers-and-two-lost-disks`.

**How it showed.** Four validators became seven, and two lost their disks before the newcomers had voted. All seven were in touch, and waited for their operators.

**Cause.** A newcomer's empty disk looked like that of a validator which has voted and lost it, so five of seven seemed lost.

**Fix.** The runbook starts a newcomer before the act. A process that has held its key since before its epoch began knows that no earlier one has voted in it, and so has forgotten nothing.
It learns that from a witness that was voting across the change, and says how long ago a majority last showed the old epoch to be open. Both measure by their monotonic clocks, with 0.1% to spare.
The newcomer then writes its own disk off, which counts only while every validator answers. The chain goes on from the longest log of all.

An earlier cure (e9a3a82) took the *witnesses'* word that no newcomer had voted. They can miss a vote, and that [undid final payments](watcher-carries-on-old-epoch.md). A process cannot miss its own. Its host [can](standby-host-hides-a-lost-majority.md).

**Still open** for newcomers that were started after the act, or again since: `epochs/known-newcomers-restarted-and-two-lost-disks`. Validators 0 and 1 keep their disks, and are cut off just after the change.

1. The newcomers' hosts reboot, and 2 and 3 lose their disks.
2. The newcomers cannot rejoin without 0 and 1, so their operators trust their disks, rightly, and with 2 and 3 they finalize a payment. Then 2 and 3 lose their disks, and the newcomers are rebuilt from their keys.

Once the cut heals, all seven hold the same in both. In the second most disks are lost, so the chain must wait for its operators, who may still get a disk back.
Only a note on the newcomer's own disk, from before the change, would differ, and a backup of that disk brings the note back.
The chain also still waits if no validator is left whose process has run since the change.

**Cost.** Protocol: the answer to a validator that has yet to rejoin has eight more bytes, so the peers' version is 12.

**Test.** `TestNewcomersThatHaveWaitedSinceBeforeTheirEpochHaveLostNothing` and `TestNewcomersCountAsLostDisks` in `internal/protocol/consensus`.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
