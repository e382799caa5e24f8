# A refund was refused for good where the index merely could not know

> Area: index.

**Found by** an independent test of the clients: `leads-clients/refund-refused-behind-two-indexes` and `leads-clients/known-not-refundable-when-the-index-cannot-know`.

**How it showed.** A final sale was `not_refundable` behind a proxy over two indexes of which one was stale, and at an index that began after the sale or lacked the shop.

**Cause.** The refunder took `not_found` from one call and the time from another, and looked at neither the index's scope nor its beginning.

**Fix.** It goes by the `as_of` of the `not_found` itself, which both clients' errors now carry. Where the index cannot know, the error is its `not_held`, or `forbidden` for a token of other accounts.

**Cost.** `kestrel refund` exits with 1 there, and no longer with 2.

**Test.** `TestARefundIsNotRefusedOnTheStatusOfAnotherIndex` and `TestAnIndexThatCannotKnowOfAPaymentDoesNotRefuseItsRefund`, and their twins in the SDK's `refund.test.ts`.
