# Damage that nobody read went unseen, and the last sound holder could be removed

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/unread-damage-goes-unseen`. `operator/damaged-holder-counts-for-a-removal` shows the loss.

**How it showed.** With a bit flipped in its old signed payments, a validator said that it lacked nothing. The removal of the only validator with a sound copy was accepted.

**Cause.** A node learned of damage only when somebody asked for that row, and until then counted it as held.

**Fix.** Validators and archives scrub: they read every row, round and round, and what they cannot read is listed and fetched as before. A node is *checked* once a whole round has passed since it started,
and since the list of damage last changed. Until then it reports at least 1 missing block, and counts as no holder. Nothing about that is saved, because a folder can be damaged while it is copied or at rest.

**Cost.** Up to 16 MiB/s, or 1,000 rows a second, of reading for ever, and [less while the node is busy](busy-validator-never-checks-its-history.md). After a start or any damage, a fifth of a core and of the disk's time for one round.
So when every validator with a long history has just restarted, a removal waits for one of them to finish, or needs `--allow-halt`. No long history was measured.

**What is left.** Damage that arises later is unseen for up to one round, and for as long as the kernel's or the database's cache has the sound bytes. No check can close that gap: a disk can as well fail
just after a removal as just before. But a removal [now waits for a new round](known-new-damage-counts-as-held.md). Checkpoints are not scrubbed, since they are replaced every 30 s.

**Test.** `TestDamageThatNobodyReadsIsFoundAndMended` and `TestAHolderCountsOnlyOnceItHasReadItsHistoryBack` in `internal/node/backfill`. `TestKnownIssueAnObjectWithWrongBytesCountsAsHeldUntilItIsRead` in `internal/state/store` shows what is left.

**What was open at commit 55fcbc4c.** Wrong bytes under a running node are found only when it next reads them. One round takes 17 hours or more for each terabyte, and in a bucket four weeks. Keep two archives. Shown by `TestKnownIssueAnObjectWithWrongBytesCountsAsHeldUntilItIsRead`.
