# A wrong epoch in `resume` begins a second chain

**Found by** the project's own reviews, and shown by an independent test of recovery.

**How it showed.** Three validators became five. The founders got new hosts and backups of epoch 0, could reach nobody else, and were given `resume --epoch 0`. The same money was sealed twice.

**Cause.** The order rests on one number from one person.

**Attempt.** A read node's certificate [now stops the order](first-begins-a-second-chain.md), also from a later epoch. That leaves the case in which no other node is in reach.
The founders' disks and messages are then exactly those of three validators that lost power before the change, so no rule of theirs can tell the two apart, and refusing both would end a chain at every power cut.

**Still open.** The knowledge must come from the operators: an order that a quorum of them signs, with keys that note each change which they have approved. That needs a new kind of act, and so a new version of the protocol.

**Test.** `TestKnownIssueAWrongEpochResumesHostsThatHaveAllForgottenTheNext`.
