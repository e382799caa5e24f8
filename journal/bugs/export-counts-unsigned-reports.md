# Any node could report for a validator in an export

> Area: finality.

**Found by** the project's own reviews. The manual warned of it.

**How it showed.** In a test, answers that only listed the validators' public keys passed for all their reports. So a hostile read node or proxy could hide a sealed block from the successor.

**Cause.** A report was a node's word about its keys.

**Fix.** After the chain's end, a validator signs the seq of its latest pledged block. The export counts the seat only with that signature and those pledges.

**Cost.** One more field in `kestrel_seal`. A validator of 0.2.0 counts as gone until it is upgraded.

**Test.** `TestOnlyASignedReportWithItsPledgesCountsForASeat`.
