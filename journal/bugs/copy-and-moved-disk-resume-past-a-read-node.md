# A known copy and a moved disk resumed the chain past a read node

> Area: finality.

**Found by** an independent test of [a cure for a wait](known-one-down-and-one-empty-of-six.md): `epochs/copy-and-moved-disk-resume-past-a-read-node`. No release had it.

**How it showed.** Of four validators one was behind, one was down, one had moved and come back, and one was on a backup that it knew to be a copy.
They resumed within 3 s and without an order, before the read node that held a final payment had linked. The payment was undone, and the chain halted on the fork.

**Cause.** A known copy is held back by calling itself empty. That cure counted empty disks as unproven ones if half of the validators were sure, so the hold had no effect.

**Fix.** The cure is undone. A rule for the copy alone would not do, since in a larger committee the others can count it and go on without its vote.

**Cost.** The wait that it cured is back. No format has changed.

**Tests.** The script, and `TestAHeldBackCopyIsNoWitnessBesideAMovedDisk` in `internal/protocol/consensus`.
