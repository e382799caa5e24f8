# A second successor could be signed

> Area: finality.

**Found by** an independent test of recovery.

**How it showed.** `export` ran twice before either act was announced. The same operator signed both, and the same money was sealed in each.

**Cause.** `act sign` remembered nothing, and only the ended nodes refused a second successor.

**Fix.** `act sign` notes the successor beside the key before it saves the signature, and refuses another for that chain. Two quorums share a key.
A copy of the key lacks that note. So a successor's first start also needs a file that `act submit` writes, once most of the named nodes have taken it and none knows of another.
To derive the successor's id from the end would be worse: two exports with different validators would then be a fork under one id.

**Cost.** A small file for each key and ended chain. A successor must be announced before it begins. With `--alone` no node is left to ask, so copies of the keys can still begin a second.

No program can cure that. A copy that is restored because its original was lost unused must sign, or the ledger is lost with it. It holds and hears just what it would if the original had signed, and that successor ran out of reach.

**Test.** `TestAKeySignsOneSuccessorOfAChain` and `TestOnlyTheSuccessorThatTheEndedNodesTakeCanBeBegun`.

**What was open at commit 55fcbc4c.** Copies of the operators' keys that lack their `.successor` files can sign a second successor. That doubles the money if it is exported with `--alone`, or announced only to nodes that never saw the first. Shown by `TestKnownIssueACopyOfAKeySignsASecondSuccessor`.
