# Getting history back after a snapshot

> Area: state. A validator gets its history back after a snapshot.

A validator with an empty disk loads a snapshot and votes again within seconds. It then held no block from before
the snapshot. Each such repair looked complete, and after the last disk had been replaced nobody would have had the old
blocks. No test saw it: it showed on reading the catch-up code with a runbook's "replace the disk" in mind.

Three cures were weighed, and only the last was built.

- *Send no snapshots, and replay from the genesis.* The validator is then out of the vote for as long as the replay takes.
  `kestrel verify` replays 1.3 million payments in 34 s of CPU, which is under a minute of the chain at full load.
- *Replay from the genesis in the background, on a second ledger.* That would give receipts and the index by the usual code, but it doubles
  the ledger's memory, and cannot start from anywhere but block 1, so it could not honour `--retain`.
- *Walk down from the snapshot.* Each header names its parent, so the validator's own certified chain vouches for the next
  piece. Outcomes cannot be recomputed without the ledger of that time, so the peer sends them, a byte each, and the receipts
  root checks them. Payers' signatures are under the hash and need no second check. The proposer's, the lanes' and the
  voters' are not, and do. A test flips every byte of an answer.

The look-up index was the awkward part. It has one row for each second of expiry, up to 400 KB, and a block can touch sixty of
them. So entries wait in memory until the walk is a minute further back and no earlier block can add to their row, and only then does
the node claim to know that second. After a crash it reads that minute's frames again. Rows go to the store from the
backfill's own goroutine. The consensus loop only moves the history's boundary, once a block.

One run on a shared machine: four validators, 10,000 payments/s, one wiped after 85 s. It voted again 1 s after it had found its
peers, and had the 180 missing blocks 23 s later. The p99 wait for 'paid', second by second, had a median of 129 ms and a worst of 151
in those 23 s, against 129 and 145 in the 23 s before. `kestrel verify` then passed on its folder. That run is also the source of the runbook's
disk figure: 298 MiB for 1.31 million payments.

That pace is about 40,000 payments a second, so a day of history at full load would take some fifteen hours to come back. A
validator with a long history should start from an archive, and fetch only the rest. Each gap is filled from whichever peers
hold it; if none does, the validator keeps asking, and does not move on to older gaps.
