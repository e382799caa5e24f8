# The README's wallet kept a declined link

> Area: clients.

**Found by** an independent reading of the clients' fixes.

**How it showed.** With one of its two nodes down, the wallet in the SDK's README was declined at a link. After a top-up, the customer scanned another request, and the wallet paid the link instead.

**Cause.** A link's decline is [settled only once two nodes agree](a-decline-left-an-earlier-attempt-alive.md). The wallet kept every scan that was not safe to pay afresh, and paying a declined request again makes a new attempt.

**Fix.** The wallet forgets a scan in `onDeclined`, which also covers an app that is closed during the wait. The manual gives that rule for both libraries.
Their code is unchanged: one node's word must not settle the decline.

**Cost.** If an earlier attempt pays after the decline, and the call has ended, the wallet learns of that only when the same request is scanned again. It tells the customer to do so.

**Test.** `sdk/typescript/test/readme-wallet.test.ts` runs the README's own text.
