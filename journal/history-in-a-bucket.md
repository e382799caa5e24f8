# History in a bucket

> Area: state. Archives move volumes to an object store, and come back from it; copying a running folder.

## The problem

A payment takes about 235 bytes, so 100,000 a second make 2 TB a day. Validators could prune, but only onto an archive's own disk, and the files in `deploy/` kept everything everywhere.

## The design

Rows already lay in large files that never change, with a pointer and a checksum in the database. So a closed volume becomes an object, and a pointer into it a ranged read.
The hard part is a lost disk, because the pointers are on it. Only the last of these was built, so the others have no numbers.

| way to find history again | why not |
|---|---|
| Treat the bucket as a seed, and fetch from it | a new disk would download and upload every byte of the chain |
| Give each volume an index of its rows | the tables of blocks, acts, transfers, epochs and ancestry would each need code to rebuild them |
| **Save the rest of the folder too, as a catalog of files** | chosen. It knows nothing about rows, and the same capture gives `kestreld backup` |

Its price is that validators prune up to one save later, and that the open volumes and changed checkpoint files are uploaded with each save.

- **Objects are named by their hash, and volumes are never deleted.** So no writer needs a name or a lease. A name in the settings would be shared by a restored backup, which would then write over a newer catalog.
- **An archive vouches from a snapshot of its database,** taken just before the save, and follows its pointers into the bucket. That answers the very question: would a restored folder have this row?
- **Headers stay on the disk,** for 87 GB a year. Several binary searches take a header that cannot be read for a pruned one, and each would have cost some thirty requests.
- **A store that is down is not damage,** and one that is wrong never makes a row count as gone. Otherwise an outage would have reset subscribers, and deleted certificates.
- **The scrub leaves the bucket out.** An archive vouches only after a whole scrub, which would have taken months.
- **minio-go,** and not AWS's SDK, whose default chain of credentials ends at the metadata service. Here the one source is chosen by a setting.
- **The capture needs no help from the node.** Pebble's own checkpoint runs only inside the process, and knows nothing of volumes and ledgers. So the capture opens every file, reads the logs twice, and begins again if any file came or went.

## Measured

    KESTREL_TEST_SEAWEEDFS=weed go test -run xxx -bench SeaweedFS -benchtime 1x -count 2 ./internal/state/store

That writes 705 MB in the rows of 100,000 payments a second. The store and SeaweedFS 4.18 shared two cores of an AMD EPYC and one disk with other work. Both runs are given.

| | on loopback | with 30 ms added to each read |
|---|---|---|
| hashed, uploaded, read back and saved, in payments a second | 138,000 (just after SeaweedFS had started) and 383,000 | 372,000 and 365,000 |
| read back row by row for validators | 1,234,000 and 1,334,000 | 827,000 and 928,000 |
| one row that is not in memory, p50 | 3.5 and 2.5 ms | 34.6 and 34.1 ms |
| its p99 | 8.5 and 3.8 ms | 37.5 and 35.6 ms |

A look-up by id makes two such reads in a row, for the index and the receipt. Its proof adds the rest of the partial block and a certificate. No store in a cloud has been tried.

### Whole nodes

    RATE=5000 DURATION=80 ACCOUNTS=200000 KEEP=10MB CHECK=yes scripts/bucket-load

Three validators, the archive, SeaweedFS and the load shared two cores and one disk of a crowded machine. The archive served every shop, and saved every 10 s.
Each way was run twice, in turn, and no history had a violation.

| 'paid' p99, in ms | first 20 s | next 20 s, with the store frozen | last 40 s | whole run |
|---|---|---|---|---|
| with the bucket | 143 and 130 | 190 and 143 | 175 and 171 | **173 and 154** |
| `BUCKET=no` | 131 and 129 | 132 and 125 | 130 and 125 | 131 and 126 |

So here the bucket did cost time. The store's and the saves' share of those cores and that disk is the likely cause, but that has not been shown.
The archive's volumes grew from 10 to 32 MB during the freeze, and were back within 20 s.

**Whole nodes have not been measured at 100,000 a second.** In the one run that ended, the machine's load average rose from 48 to 104, the generator fell 49 s behind, and only 3,657 payments a second became final.

## What failed

- Catalogs were first ranked by the final block less the missing ones. That counts all below a gap as missing, so after a gap that nobody can fill, a new disk came back from an old catalog.
- Proofs shared 256 locks by seq. One old proof from a hung store would have held up every 256th new one.
- A volume that the bucket lost after its upload was written again only when it was about to leave the disk, and the catalogs in between were incomplete. Each save now probes them.
- A listing had five minutes, so one hung request held up pruning long after the store was back.
- An archive could not start while its store failed, if blocks since its checkpoint had left the disk. Keeping those there would not have helped one that had just been restored.
  So their volumes now count as open, and are among a catalog's files. The price is that up to five minutes of receipts are uploaded twice for each save.
- SeaweedFS takes a first write at once, and holds further ones back for 15 s. That looked like a hang of ours.
