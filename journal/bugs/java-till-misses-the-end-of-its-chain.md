# The Java till missed the end of its chain

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** Its first node said that the chain had ended, and the till then reported `PAID FINAL` from another that ran on. And if a successor took over the URLs while the till's link was down, an open tap got no further event, and the till went on taking cards.

**Cause.** It could not verify an end, so it only passed such a node over. A status does not name its chain, and the genesis was checked only once.

**Fix.** It verifies the operators' act, from `kestrel_epochs` or from a successor's genesis, and then stops. A node that says `chain_ended` or `wrong_chain` gets to prove that before the next is asked. Each node shows its genesis again after a failure, and in turn every ten seconds or more. An unproven `expired` no longer revokes a receipt.

**Cost.** At most one more call every two seconds.

**Test.** `testOneNodesProofOfTheEndPutsAReceiptInDoubt`, `testAnUnprovenEndStopsNothing` and `testASuccessorAtTheOldUrlShowsTheEnd`.
