# A refund built by hand exceeded its payment

> Area: ledger.

**Found by** an independent test of the clients, from a known issue.

**How it showed.** After a refund in full, the SDK's `pay` paid a purchase that named the same payment.

**Cause.** Only the call `refund` counts earlier refunds, and `pay` went around it.

**Fix.** `pay`, `track` and `relay` refuse a refund, in both libraries. One that was signed and sent by other means, or a lying index, could still exceed the payment, until version 5 [capped refunds](../capping-refunds.md).

**Cost.** A program that paid its own refunds must call `refund`.

**Test.** `TestARefundThatIsBuiltByHandIsNotSent`, `TestAPaymentIsRefundedOnceInWhateverBook` and `TestAnIndexThatHidesARefundCannotCauseASecond`.
