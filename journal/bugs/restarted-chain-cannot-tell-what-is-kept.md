# A chain that had been restarted could not tell what its successor kept

> Area: finality.

**Found by** an independent test of recovery.

**How it showed.** Read nodes never reached the base, and the exported folder hid the epoch of its own proofs.

**Cause.** A restart counted as begun only while the latest lock had votes, and a successor locks its base without any.

**Fix.** A node looks back for the latest certificate with votes. That also covers a second restart.

**Cost.** None that is known. It was not timed.

**Test.** `TestARestartStaysBegunWhenASuccessorLocksItsBase`.
