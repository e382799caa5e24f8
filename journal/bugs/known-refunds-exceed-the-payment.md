# A refund built by hand exceeded its payment

**Found by** an independent test of the clients, from a known issue.

**How it showed.** After a refund in full, the SDK's `pay` paid a purchase that named the same payment.

**Cause.** Only the call `refund` counts earlier refunds, and `pay` went around it.

**Fix.** `pay`, `track` and `relay` refuse a refund, in both libraries. The ledger [still has no cap](../version-4.md#a-cap-on-refunds), so a refund that is signed and sent by other means, or a lying index, can exceed the payment.

**Cost.** A program that paid its own refunds must call `refund`.

**Test.** `TestARefundThatIsBuiltByHandIsNotSent`. `TestKnownIssueTheLedgerDoesNotCapRefunds` is expected to fail.
