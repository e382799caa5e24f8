# An old disk's guess cost a sound validator its proof, and the chain waited

> Area: halts.

**Found by** a sweep of 100,000 simulated runs, as seed 96087. Seed 97051 looked the same.

**How it showed.** Of seven validators one was dead, one empty and one on a backup. The other four had sound disks, two of them just restarted. Nothing became final until the dead one returned.

**Cause.** The backup was taken while one of those two was rejoining, so it held that validator's earlier [incarnation](known-moved-and-back.md), without the round in which that rejoined.
Such a witness cannot tell which incarnation came first, so it told the validator that it had been superseded. That one gave up its proof, although three sure witnesses had just accepted it.

**Fix.** A witness whose own disk is in doubt keeps such a guess to itself while enough others are sure of theirs, and for its first 1.5 s, in which it finds that out.
It still takes the validator's disk for an old one, and is no witness for it. So nobody believes more than before: the validator goes on exactly as if their link were cut, and the rules allow for any cut.
That [was wrong](moved-disk-is-a-witness.md) for a founder's first incarnation, which is now always told.

**Seed 97051.** A newcomer had rejoined by history alone, behind held links, when the next epoch began. It [must then rejoin again](../../internal/protocol/consensus/README.md#old-disks), since its witnesses may have forgotten later epochs.
The simulator still counted it as sure, and so left only two others running, of five. It waits [as after a reboot](known-majority-waits-after-stop.md), which the promise does not allow for.
The simulator excused that for a while, on the validator's own word that it had counted no votes. The promise exempts only one that has cast none, so the excuse was taken out again.
The seed has since come to tell another story, and passes. The wait itself has not been cured: founders on old backups also rejoin among themselves and are then sent the later epochs as history, and they must not be believed.

**Still open** too: if the backup has run for over 1.5 s, and too few are sure when it hears the restarted validator, it voices its guess, and the chain waits as before. To keep silent for good would hide a guess that is right.

**Cost.** A validator that has really moved, and whose only witness to that has rebooted, may learn of it 1.5 s later. It has too few witnesses meanwhile.

**Test.** `TestAnOldDisksGuessCostsNoProofThatOthersVouchFor` in `internal/protocol/consensus`. `TestAWitnessThatRebootedStillTellsOfAStandInThatItNeverSawVote` guards the case in which the guess is right.
`TestKnownIssueAValidatorThatCaughtUpByHistoryMustRejoinInTheNextEpoch` and `TestKnownIssueAnOldDisksGuessCostsAProofIfTooFewVouchForIt` show the two waits.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.

Without anchors it is still open, and seed 1189 of the simulator met it at one commit: a validator on a very early backup held unfinished incarnations of two sound ones, and both gave up their proofs.
Two cures were tried. To withhold a guess while any validator is absent also withholds one that is right, which a test forbids. To do so only on a disk that is known to be lost did not cure that seed, since all five were in touch for a moment.
`TestKnownIssueAnOldDisksGuessCostsAProofWithoutAnchors` stages it.

**What was open at commit 55fcbc4c.** A needed validator without an anchor restarts while few are sure of their disks, and one that runs on a backup takes it for an old copy. The same cures apply. Shown by `TestKnownIssueAnOldDisksGuessCostsAProofWithoutAnchors`.
