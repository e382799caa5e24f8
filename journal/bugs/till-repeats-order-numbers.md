# The devnet's till used an order number twice

> Area: clients.

**Found by** an independent test of the pages.

**How it showed.** After a reload, the same shop asked for "till 1" again.

**Cause.** The shop's key was stored, and its count of orders was not.

**Fix.** Both are stored.

**Cost.** None.

**Test.** "the till's order numbers go on after a reload" in `web/test/books.test.js`.
