# The explorer's search hid some references

> Area: index.

**Found by** an independent test of the pages.

**How it showed.** `#1042` opened block 1,042. ` padded ` was said not to exist, and two spaces were shown as one. Each search for text also repeated a query that got HTTP 400.

**Cause.** The search took `#` and digits for a block alone, trimmed all text, and sent any text to `/v1/search`.

**Fix.** A number is always both a reference and a block. A reference is tried exactly, then trimmed, and is shown with its spaces. No malformed query is sent twice.

**Cost.** None.

**Test.** "a reference that looks like a block's number is found", and the two after it, in `web/test/books.test.js`.
