# Opened during an outage, the explorer told a shop "Not yours to see"

> Area: index.

**Found by** an independent test of the explorer: `clients/explorer-forbids-a-shop-after-an-outage`.

**How it showed.** A shop opened the first page while the index's database was down. Afterwards the page said "Not yours to see", and stayed so.

**Cause.** The page waited for the first status, but went on if that failed. It then asked for the blocks before it knew that the token was limited.

**Fix.** No view loads until a status has been heard.

**Cost.** None.

**Test.** "an index that keeps strangers out asks for a token, and shows only its accounts", in `web/test/explorer.test.js`.
