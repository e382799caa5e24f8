# Half of the validators cannot take back one with an empty disk

> Area: halts.

**Still open.** A cure was tried, and taken out again, because it made two chains.

**Found by** an independent test of the epochs: `epochs/even-committee-waits-for-empty-disk`.

**How it shows.** Of four validators one is down, and one has lost its disk. The other two have never stopped, and nothing becomes final until the fourth returns, or the operators use `disk trust`.

**Cause.** An empty disk [may have forgotten a restart](known-restart-rejoins-removed.md) that removed exactly those two, so it needs a majority of witnesses.

**What was tried** (916bdc5). The record, which outlives the disk, named the latest restart that the validator had consented to. If it showed none, half of the validators were enough.
But nothing shows that a record is the latest. One [was left behind by a move](first-hosts-record-rejoins-the-removed.md), and one [could not be written](unwritten-record-rejoins-the-removed.md).

**Why no record will do.** Both histories begin alike: validator 1 of four is stopped on host A, and 0 is cut off from 2 and 3.

1. Validator 1 loses its disk, and A reboots. It starts there, and meets 2 and 3.
2. Validator 1 moves to host B, by the runbook. A restart removes 2 and 3, and 0 and 1 finalize a payment. Then B is lost, and A reboots. Validator 1 starts there with an empty disk, and meets 2 and 3.

Host A has the same files in both, and 2 and 3 have heard the same. In the second only one disk is lost and none is old, and going on makes a second chain. So they must wait in the first too.
Having the move erase the record needs host A, which is often out of reach, and a backup of the key's folder brings the file back.
Asking for a fresh marker beside the record would help only a disk that is replaced within 15 s, without a reboot.
