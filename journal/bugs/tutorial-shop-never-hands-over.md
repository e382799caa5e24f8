# The tutorial's shop lost an order if one save failed

> Area: clients.

**Found by** an independent test of the clients: `leads-clients/tutorial-shop-never-hands-over`.

**How it showed.** The disk was full when a webhook first came. The repeat was answered as "seen already", and the paid order was never handed over, though the book said that it was.

**Cause.** The shop changed its book in memory, saved it, and only then handed over. A failed save left the change in place, and a crash after the save would have lost the order too.

**Fix.** It hands over first, to a warehouse that ignores repeats, and saves afterwards. A change that cannot be saved is undone.

**Cost.** None.

**Test.** `sdk/typescript/test/tutorial.test.ts` runs the printed code, and fails each of its writes in turn.
