# A disk that had moved and come back was a witness for other old disks

> Area: finality.

**Found by** an independent test of the epochs: `epochs/moved-and-back-in-an-even-committee`, `epochs/moved-disk-is-an-empty-disks-witness` and `epochs/silent-witness-lets-a-moved-disk-fork`.

**How it showed.** A validator ran on another host for a few seconds, and came back to its first. A second validator lost its disk, or got a backup. Alice's 100.00 became final at two shops, although a majority had kept its disks.

**Cause.** [Incarnations](known-moved-and-back.md) were meant to keep the returned disk from *finding* witnesses. But until somebody tells it, it calls itself proven, and others counted it as one who remembers. That failed in three ways.

- A validator that was told of the stand-in by a witness threw that away if it heard the seat itself. One that had only been restarted was told nothing, so two moved disks could vouch for each other.
- In a committee of even size, half are enough as witnesses. The stand-in's half and the old disk's half need not meet.
- A witness that had rebooted [kept its guess to itself](old-disks-guess-costs-a-proof.md), which was meant to equal a cut link. But a founder's first incarnation needs no receipts, and counted it.

**Fix.** A proven disk is a claim that others must bear out. It counts only among a majority that is sure, and only if none of those has seen a later incarnation in its seat. Otherwise it counts as unproven.
Take the moved disk among them whose stand-in came first. More than a minority of its peers had saved that one, so one of them is in this majority. It is not on an old disk, or its own stand-in would have come earlier.
So sure validators send their sightings to all who look for witnesses, and a new incarnation saves those that supersede a peer which it hears. A founder's first incarnation is always told, since that takes no guess.

**Not taken.** The stand-in could need one more witness, or wait 15 s without it. But then four validators would halt whenever one is down and another reboots.

**Cost.** Availability, in even committees of six or more: if exactly half are sure, one of those has just been restarted, and two or more are absent [or empty](known-one-down-and-one-empty-of-six.md), the chain now [waits](../../docs/known-issues.md#halts). They hear the same as in the first script.
Of four in that state, the wait is 1.5 s longer. A status to a restarted validator carries the sightings until that has its fence. No format has changed, but earlier builds keep the bug.

**Test.** The scripts, and `internal/protocol/consensus/moved_test.go`. The case of two moved disks was found while fixing the others, and only that test has shown it.
The simulator's rule for who must recover, and the table in `TestHowManyWitnessesFortyValidatorsNeed`, follow the new count.
The checker did not at first, and took the new wait for a halt of unknown cause. `TestAMajorityCountsAsRunningAsSoonAsItHasEnoughWitnesses` in `internal/lab/check` now holds it to the same rule.
