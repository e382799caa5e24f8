# A move to another host and back within 15 s proved an old disk

> Area: finality.

**Found by** a review of rejoining, and shown by an independent test of the epochs: `epochs/known-moved-and-back`.

**How it showed.** A validator ran elsewhere for a few seconds, without `disk retire`. Back on its first host, it resumed the chain with a peer that was behind, and a final payment was undone.

**Cause.** The old disk and the old marker agreed, and nothing on that host could know of the other.

**Fix.** The peers know. Every start on a disk that is not proven begins an *incarnation*, which proven starts carry on. A validator counts a witness only once that has synced its incarnation, so more than a minority of its peers remember it. An earlier incarnation then meets one of them before it has enough witnesses, is told so, and treats its disk as an old copy.
Incarnations are ordered by the round in which they rejoined, so a peer that merely missed a reboot raises no alarm.
A machine that [needed `disk trust`](moved-trusted-and-back.md), and a [witness that loses its disk](moved-and-back-past-an-emptied-witness.md), each take another rule. `disk retire` is still the way to move.

**Cost.** Protocol: a status carries an incarnation and a receipt, which take no room until a validator has started on an unproven disk. Format: the Raft row has an entry for each seat. A start on an unproven disk waits for one more sync at its witnesses.

**Test.** `TestPeersKnowThatAnotherMachineHasHadTheSeat` and `TestAPeerThatMissedARebootStillBelievesTheDisk`, in `internal/protocol/consensus/trust_test.go`.
