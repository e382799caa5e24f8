# The explorer hid what an index does not hold

> Area: index.

**Found by** a review of the explorer.

**How it showed.** A search dropped an account for which the index said `not_held`, and a skipped block hid the payments whose reference was its number. Daily totals gave part of a day as the whole. One dropped day replaced the account's whole view with an error.

**Cause.** A view either ignored `not_held` or failed as a whole, and the totals ignored `since`.

**Fix.** Each card says for itself what the index cannot know, and shows the rest. A list that reaches the index's start says so.

**Cost.** None.

**Test.** "an index that skipped the past shows what it has…", and the two after it, in `web/test/books.test.js`.
