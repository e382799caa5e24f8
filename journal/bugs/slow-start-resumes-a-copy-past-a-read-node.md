# The wait for read nodes ran out while a copy of the disk loaded

> Area: finality.

**Found by** an independent test of the fixes to rejoining: `epochs/slow-start-resumes-a-copy-past-a-read-node`.

**How it showed.** A sole validator was restored from a backup, and took 8 s to load it. It went on at once, without a final payment that a read node in reach held.

**Cause.** [The 6 s for read nodes](archive-copy-resumes-chain-past-a-read-node.md) counted from the start of the process, although nobody can link while it loads. A pause used them up too, and `disk trust` had the same gaps.

**Fix.** They count from the first step of the validator's loop, and again from the end of any pause of over a second.

**Cost.** Such a validator resumes up to 6 s later.

**Test.** `TestACopyWaitsForReadNodesOnlyWhileTheyCanLink` in `internal/node/validator`.
A known copy now needs an order, so the script gives that at once, before the read node is in reach.
