# A read node that is no archive never mended a damaged row

> Area: storage.

**Found by** reading the repair of damage: `operator/read-node-never-mends` shows it.

**How it showed.** After one flipped bit, it answered `pruned` about that block until the block was really pruned.

**Cause.** Only archives ran the backfill, and only they and validators served `/history`.

**Fix.** Every read node serves `/history` to those who may follow it, and fetches its damaged rows from its seeds.

**Cost.** Whoever may follow a read node can use a fifth of a core there for history. If no seed has the row, its subscribers now wait 60 blocks for their `reset`, as they do at an archive.

**Test.** `TestAPlainReadNodeMendsADamagedRowFromAnother` in `internal/node/reader`.
