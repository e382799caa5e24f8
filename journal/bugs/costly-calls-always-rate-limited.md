# At a modest rate a costly call was refused for ever

> Area: answers.

**Found by** an independent test of hostile input: `input/costly-calls-always-rate-limited`.

**How it showed.** With a token's rate of 50, a till's payment executed and every question for its proof failed. With 2,000, no block with receipts was ever served.

**Cause.** A call was charged in steps, each capped at the size of the bucket. After the first step the bucket was never full enough for the second.

**Fix.** The bucket may be overdrawn. A call gets in while anything is left, is never refused halfway, and costs at most a second's worth in all.

**Cost.** A source can be a second's worth ahead of its rate for each call that it starts at the same moment.

**Test.** `TestACallThatCostsMoreThanTheRateIsServedAndDelaysTheNext` in `internal/node/rpc`.
