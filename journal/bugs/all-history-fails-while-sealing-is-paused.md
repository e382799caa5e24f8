# A sealed history failed while sealing was paused

> Area: index.

**Found by** an independent test of the SDK.

**How it showed.** `allHistory` gave one page, and then `behind`.

**Cause.** Later pages demanded the seal of the first page's locked seq.

**Fix.** Both libraries demand its sealed seq.

**Cost.** None.

**Test.** `TestASealedListDoesNotWaitForTheSealOfWhatIsOnlyLocked` in `client`, and the SDK's `index-client.test.ts`.
