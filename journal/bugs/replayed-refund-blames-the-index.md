# A refund blamed an index that lacked nothing

> Area: clients.

**Found by** the SDK's test of tills that refund while proposers are cut off, on a busy machine.

**How it showed.** A refund ended with `not_held`: "this index's refunds are not those that the ledger has counted". No money had moved.

**Cause.** An attempt built on a provisional refund, which was then revoked and executed again just after the attempt. The ledger rightly declined the attempt as overtaken.
The index then gave the same tally again, now true, and both libraries took that for an index that misses a refund.

**Fix.** They send such an attempt twice more before they blame the index. To be misled now, three revocations in a row would each have to move that refund behind an attempt. An index that does lack a refund costs two more declines.

**Test.** `TestARefundThatIsReplayedAfterAnAttemptDoesNotFailIt`.
