# The explorer called a closed hold "held"

> Area: index.

**Found by** an independent test of the pages.

**How it showed.** A payer's rows said "held" of 256.00, under a balance with 20.00 held. A closed hold still said "If all is captured", and that line lacked the shop's share.

**Cause.** The row showed the hold's posting, which never changes, and not its status. The status's `parts` leave out the payee.

**Fix.** Both go by the status, and the payee gets what the parts leave.

**Cost.** None.

**Test.** "a history calls held only what still is" and "only an open hold says what each payee would get, the shop too" in `web/test/books.test.js`.
