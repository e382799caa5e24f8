# The pages did not show a split from each payee's side

> Area: clients.

**Found by** an independent test of the pages.

**How it showed.** After the shop refunded all of its part, both it and the platform saw "partly refunded". A declined split stood in a part's payee's history without naming it. The devnet's page gave no payee's part, and no account's held money.

**Cause.** `refunded` is the sum of all payees, and a declined payment has no `postings`. The devnet's views were older than splits and holds.

**Fix.** A history adds up its own account's refunds of a split, and reads a declined one's parts from its terms. A sum marked `refunds_incomplete` is shown as "at least". The devnet's page shows the missing figures.

**Cost.** One more query for each refunded split on a page, repeated when its sum changes.

**Test.** "each payee of a split sees whether its own part is refunded", the two after it, and "the devnet's page shows held money, and each payee's part" in `web/test/books.test.js`.
