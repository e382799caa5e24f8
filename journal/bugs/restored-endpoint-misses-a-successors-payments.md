# A restored endpoint missed a successor's first payments

> Area: index.

**Found by** an independent test of the operator's procedures.

**How it showed.** An endpoint was added in a tail that the successor did not keep, and was loaded from a backup after the adoption. It heard nothing for as long as that tail had lasted.

**Cause.** A backup has only the endpoint's seq, and the successor uses that seq again.

**Fix.** A new endpoint's id holds the time at which it was added, since the table's columns are fixed. An older one whose seq is beyond a base is told of all that follows the base.

**Cost.** An endpoint that 0.2.0 added in a successor hears, once restored, of that successor's earlier payments too.

**Test.** `TestAnEndpointFromALostTailHearsOfTheSuccessorsFirstPayment`.
