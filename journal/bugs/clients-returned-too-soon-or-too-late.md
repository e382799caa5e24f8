# Clients returned to a node too soon, or too late

> Area: clients.

**Found by** reading.

**How it showed.** A node that was catching up said to come back in 100 ms, and was asked again after 50. After a long halt, a busy client paid through a farther lane for up to 32 s.

**Cause.** Only the hints of refusals that say `later` were read, though `behind` has one too. And each probe of the nearest node during the halt doubled the wait for the next, though no node could have served it.

**Fix.** No pause is shorter than the latest hint. Once a purchase has found every node shut, the next acceptance begins all probes afresh. All three libraries do both.

**Cost.** A dead node gets a few more probes after each halt. The load's and the simulator's own wallets keep the long intervals, so that their recorded runs stay comparable.

**Tests.** Two cases in `retrytest/cases.txt`, `TestAClientReturnsToItsNearestNodeSoonAfterALongHalt`, and its like in the other two libraries.
