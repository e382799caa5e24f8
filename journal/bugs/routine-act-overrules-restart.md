# Any routine act could be replayed to the removed validators, who then ignored the restart

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/routine-act-overrules-restart`.

**How it showed.** After a restart into epoch 8 the operators changed keys, in epoch 9. Sent to the removed validators, the same act took them from epoch 0 to 9, and they ignored the restart for good.

**Cause.** The act did not name what it followed, so it was valid on both branches. And overruling was inferred from a skip in the numbers.

**Fix.** A change of validators names the digest of the act that began the present epoch, and is declined anywhere else. Overruling is a field of its own, which the signers read.

**Cost.** Format: the act has two more fields.

**Test.** `TestAChangeThatFollowsARestartIsDeclinedOnTheBranchThatItLeft` and `TestOnlyAnActThatSaysSoOverrulesARestartAndBothSidesActOnIt`.
