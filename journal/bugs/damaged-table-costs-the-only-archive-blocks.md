# One damaged table cost the only archive final blocks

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

**What is left.** The search needs the block above, so it finds nothing just under a hole that no node can fill. It finds no receipts whose signed payments are pruned, and looks only 128 MiB to each side.
A row that a crash kept from moving to a volume lies in the table itself, and is lost with it. `TestKnownIssueALostTableHidesBlocksUnderAHole` shows the first of these.

**Cost.** None on a payment's path. Without a sound database, each partial block that has no certificate costs a search through 2 MiB.

**Test.** `TestADamagedTableCostsTheOnlyArchiveNoBlock` in `internal/node/reader`. The sweep of all files had missed this, since its seed kept the history.
