# A wrong epoch in `resume` begins a second chain

**Found by** the project's own reviews, and shown by an independent test of recovery.

**How it showed.** Three validators became five. The founders got new hosts and backups of epoch 0, could reach nobody else, and were given `resume --epoch 0`. The same money was sealed twice.

**Cause.** The order rests on one number from one person.

**Fix.** A read node's certificate [stops the order](first-begins-a-second-chain.md), also from a later epoch. And a backup on a new host differs from a disk that lost power: it has no record beside it.
If such disks and lost ones are a majority, the order is refused unless it has `--at-least`. That takes a second number, from another source, which is beyond the old epoch's end.
An independent test found that any read node's certificate passed for a record, since one field carries both. A host without a record now passes it on only while the longest log lacks it.

**Cost.** Whoever moves most disks to new hosts must look that number up. No message has changed.

**Still open** if the hosts are restored whole, with their records. Their disks and messages are then exactly those of validators that lost power before the change, and refusing both would end a chain at every power cut.
To demand `--at-least` always would break every runbook, and a network without read nodes could only take it from the same disks. `--first` at rebuilt founders is alike: they hold what a new network holds.
The knowledge must come from the operators: an order that a quorum of them signs, with keys that note each start and change which they have approved. That needs a new kind of act.

**Test.** `TestAnOrderForTheSameHostsIsRefusedIfMostHaveNoRecord`, `TestAReadNodesOldLockPassesForNoRecord`, and `TestKnownIssueAWrongEpochResumesHostsThatHaveAllForgottenTheNext`.
