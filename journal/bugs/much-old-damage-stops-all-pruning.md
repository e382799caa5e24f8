# Old damage in an archive stopped all pruning for good

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/much-old-damage-stops-all-pruning`. It came with [the fix for an unread archive](restarted-archive-vouches-unread.md).

**How it showed.** An archive lost over 4,096 old rows that the validators had pruned. Its `kestrel_history_checked` stayed at 0, and they never pruned again, though all its newer blocks were sound.

**Cause.** An archive vouches only after a whole round of reading in which its list of damage stood still. So many lost rows [take turns in that list](lost-rows-hold-up-all-mending.md), and it changed in every round.
Reading the code showed a second way: lost signed payments kept an archive from vouching for their blocks, which a validator with a shorter `retain-bodies` still had, and could not mend.

**Fix.** For each table, the store remembers the last damaged row that has no place in the list, until a whole round has shown otherwise. The archive vouches for nothing up to there, so finding such a row again is no news.
A round that the node waits for, after a start or after news, does not wait for room in the list. Later rounds give those rows their turns. Lost signed payments now count only against the signed payments.

**Cost.** No format changed. After a start, validators wait for two rounds. At first only the second was spared the wait for room, and the other took a minute for every 3,584 lost rows.

**Test.** `TestAnArchiveVouchesForWhatFollowsMoreLostRowsThanItCanList` in `internal/node/backfill`.
