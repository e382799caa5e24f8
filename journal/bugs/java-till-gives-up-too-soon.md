# The Java till gave up too soon

> Area: clients.

**Found by** independent tests of the clients, and of the failures that others have reported of such software.

**How it showed.** A card that had just been authorized was denied for good after 50 ms. A name whose first address was down was of no use. A reader's unchecked exception passed through `take`.

**Cause.** It believed a denial from any two nodes, though nodes lag. The JDK connects only to a name's first address. Android 13 reports a card that has left by a `SecurityException`.

**Fix.** A denial must last a second, or two after a send that may have got in, as in the other libraries. The transport tries each address, and remembers which worked. Whatever a reader throws is a `TapException`.

**Cost.** A true denial is reported after a second.

**Test.** `testACardThatTheNodesLearnOfLateIsPaid`, `TransportTest`, and the till's day.
