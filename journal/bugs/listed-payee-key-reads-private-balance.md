# A refusal stated a private balance

> Area: strangers.

**Found by** an independent test of Ethereum's libraries.

**How it showed.** A key that may not read its account sent a transfer of too much, and the refusal stated the exact balance.

**Cause.** The node passed on the lane's words, without asking what the caller may read.

**Fix.** Both ways to send a transfer leave the figures out for such a caller.

**Cost.** None that is known. It was not timed.

**Test.** `TestARefusedTransferStatesTheBalanceOnlyToItsReaders`.
