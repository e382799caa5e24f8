# Starting on a disk that may have forgotten

> Area: consensus. No start trusts its disk: it sits out every round that an earlier run can have touched.

**The problem.** A validator that restarts on last week's disk has voted for things that it no longer knows, and nothing
on the disk says so. Asking a majority is not enough: an answer that the old run sent may still be in flight, and complete a
majority after the new run has contradicted it.

**Options**, weighed on paper:

| option | why not |
|---|---|
| A new Raft identity for each start | Needs a change of membership, which needs a live majority. A restart of all has none. |
| Incarnation numbers on every vote (crash vectors) | Certificates would no longer be checkable from the validators' keys alone. |
| Vote only after a certificate that includes a fresh nonce of ours | Sound, but only on a running chain. A restart of all would need a second protocol. |
| **A fence: sit out every round that an earlier run can have touched** | Chosen. One protocol for one restart and for forty. |

The first form of the fence numbered terms so that the next proposer was the next term. The fence then lay 80 terms ahead,
which is 40 s of waiting, or a forced election at each restart. Splitting a term into a round and an owner, and opening a round only when
a majority has synced the one before, puts it two rounds ahead. The ordinary rotation passes it within a second and a half.
The argument is in [consensus.md](../docs/consensus.md#rejoining).

**Measured**, first build, 40 validators at 5,000/s: five wiped validators were ready 2.5 s after they started, and five rewound ones 1.6 s.

**The price.** Every restart waits, even on a good disk. And when most restart at once, 25 of 40 must be up, not 21.
That number allowed for only five old disks, which was a mistake: see [old-disks.md](old-disks.md).

**What went wrong.** The first build called a validator caught up as soon as it could vote. Locks are not synced, since they
can be fetched again, so after a restart of all, one validator answered as of partial block 298 when it had shown 303 as final.
The history checker caught it. A validator now answers only once it holds a lock from above its fence.

The simulator plants three bugs here (no fence, a fence one round too low, old disks trusted) and finds each: see [simulator.md](simulator.md).
