# An emptied validator said that a restart had come too late, long after it had begun

> Area: finality.

**Found by** the project's own reviews, and shown by an independent test of the epochs: `epochs/emptied-validator-calls-a-begun-restart-late`.

**How it showed.** The restarted chain ran. A validator got a new disk, and at first reached only abandoned nodes. It sent its operator to the steps that overrule a restart, which would have undone final payments.

**Cause.** A node knew that a restart had begun only by locking a block of it. An abandoned node never does, so it went on offering its own chain as the reason not to begin.

**Fix.** Calls carry a certificate from after the last restart. A node that has verified one saves it, passes it on, and neither holds that restart back nor offers a reason to.
Abandoned nodes that have never been in touch with the begun restart still call it late. They hold just what they would hold if it were.

**Cost.** One more row on the disk, and a certificate in each call after a restart.

**Test.** `TestAnAbandonedNodeDoesNotCallARestartLateThatHasBegun` in `internal/node/epochsync`.
