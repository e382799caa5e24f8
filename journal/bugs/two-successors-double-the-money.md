# A second successor could be signed

**Found by** an independent test of recovery.

**How it showed.** `export` ran twice before either act was announced. The same operator signed both, and the same money was sealed in each.

**Cause.** `act sign` remembered nothing, and only the ended nodes refused a second successor.

**Fix.** `act sign` notes the successor beside the key before it saves the signature, and refuses another for that chain. Two quorums share a key. Asking the ended nodes at the successor's first start was rejected, since none may be left.

**Cost.** A small file for each key and ended chain. A copy of the key without that file can still sign a second.

**Test.** `TestAKeySignsOneSuccessorOfAChain`.
