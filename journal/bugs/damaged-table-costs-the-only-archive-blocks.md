# One damaged table cost the only archive final blocks

> Area: storage.

**Found by** an independent test of the storage.

**How it showed.** An archive without a bucket had vouched for its history, and the validators had pruned it. One bit then flipped in a table of its database. The archive set its folder aside, and never got all its blocks back from there.

**Cause.** A table holds the places of values that lie in the volumes. Those were all sound, but nothing else led to them. A bit in a table's footer loses the places of all its rows.

**Fix.** Where such a folder's database cannot answer, the volumes are searched by content, outwards from the nearest known place. The child's hash identifies a header, the header identifies its sub-blocks and its certificate, and the first payment identifies the receipts.
What is found is verified like a seed's answer, so the search can only fail to find.

| also weighed | why not |
|---|---|
| write each row's key into the volume | It is a new format, and does nothing for the history that exists. |
| read a table's blocks without its footer | A damaged block's rows would still be lost. |
| execute the signed payments again | It needs the ledger as it was, and gives no certificates. |

An independent test found two faults in the first version. It needed the block above, so it found nothing under a hole: it now also probes for signed headers by their seqs.
And it took a found sub-block whose signature was damaged, which spoilt the answer with the blocks around it: it now checks that signature.

**What is left.** Up to about a megabyte of rows that a crash kept from moving to a volume lie in the table itself, and are lost with it. So validators now [prune only what has two other copies](../two-copies.md), and such an archive fetches those rows again.
The search finds no receipts whose signed payments are pruned or damaged, and looks only 128 MiB to each side, or 16 MiB under a hole.

**Cost.** None on a payment's path. Without a sound database, each partial block that has no certificate costs a search through 2 MiB.

**Test.** `TestADamagedTableCostsTheOnlyArchiveNoBlock`, `TestALostTableHidesNoBlocksUnderAHole` and `TestAFoundBodyWithADamagedSignatureCostsNoOtherBlock` in `internal/node/reader`. The sweep of all files had missed this, since its seed kept the history.
