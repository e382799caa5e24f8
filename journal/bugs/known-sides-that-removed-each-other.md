# Two sides of a fork that had removed each other both ran on

> Area: finality.

**Found by** an independent test of [an earlier fix](fork-unnoticed-after-changes-on-both-sides.md): `epochs/known-sides-that-removed-each-other`.

**How it showed.** After the network had healed, both sides stayed current and logged nothing. The same money was final on both.

**Cause.** Validators called the addresses that a restart had left behind, but not those that a change had. And had they met, each would have seen only votes of keys that it had retired, which halt nobody.

**Fix.** They call every address that any act has left behind, until the node there is in their epoch. And a side ignores retired keys only if the other could not do the same:
it halts if the other side has retired a majority of its present keys. So of two sides that meet, at most one runs on.

A thief cannot forge that with retired keys and an act that happened never to be submitted. The operators must have signed away most of the keys that are in use.

**Cost.** Each validator dials every removed or moved address that does not answer, every 3 s, for as long as it runs. Whoever answers there learns the proofs of epochs, as the removed validator could.

**Test.** `TestAValidatorThatAChangeRemovedIsCalledUntilItKnows` in `internal/transport/peer`, and `TestSidesThatHaveRetiredEachOthersKeysBothHalt` in `internal/node/epochsync`.
