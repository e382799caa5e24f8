# The pages called holds, releases and changes of keys "paid"

> Area: clients.

**Found by** an independent test of the pages.

**How it showed.** The devnet's page showed a released hold as a paid payment, and its release, with the order's reference, as "paid, 0.00". The explorer called a release paid, listed it among the hold's captures, and counted all three as incoming.

**Cause.** Both printed the receipt's outcome, where `paid` only means that it took effect.

**Fix.** `web/js/kinds.js` gives both pages each kind's title, its word for having taken effect, and whether it moves money. The devnet's page asks its node whether a hold is still open. A node forgets closed holds, so the page says that it cannot tell how one ended.

**Cost.** The page itself filters by direction, so a page of such a history can have fewer than 25 rows.

**Test.** "the explorer does not call a release or a change of keys paid", "a release is no capture", "a direction lists only what moves money that way" and "the devnet's page says what has become of a hold…" in `web/test/books.test.js`.
