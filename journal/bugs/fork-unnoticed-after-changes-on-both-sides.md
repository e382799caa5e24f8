# Nobody noticed a fork if both sides had changed their validators

**Found by** reading the code. It has no script, and was not shown on real processes.

**How it showed.** In a test, two sides each ended epoch 0 with a change of their own. Their validators called each other, and neither logged anything.

**Cause.** Nodes with equal epoch numbers exchanged no proofs, and proofs of another branch were merely refused.

**Fix.** A call's greeting names the base of the latest epoch. If that is not the other's, all proofs are sent. A base that contradicts the locked chain is kept and reported as a fork. It halts nobody, since retired keys could forge it.

**Cost.** The calls between validators have a new format.

**Test.** `TestAForkIsNoticedThoughBothSidesHaveChangedTheirValidators`.
