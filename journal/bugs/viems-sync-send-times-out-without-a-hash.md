# In a halt, viem's synchronous send timed out without a hash

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** In a halt of 12 s, `sendTransactionSync` threw a bare timeout, and the transfer then executed.

**Cause.** The node waited 25 s before it gave error 4, which says that the transfer is under way and has its hash. viem gives up after 10.

**Fix.** Unless the caller names a timeout, the node waits 7 s, after up to 2 for a lane.

**Cost.** A more patient client gets error 4 in a halt of 9 to 27 s, where it got the receipt.

**Test.** `TestASynchronousSendInAHaltGivesItsHashBeforeViemGivesUp`.
