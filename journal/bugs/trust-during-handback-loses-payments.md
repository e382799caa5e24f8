# `disk trust` on another validator cut a read node's handback short

> Area: finality.

**Found by** an independent test of the epochs: `epochs/trust-during-handback-loses-payments`.

**How it showed.** Two disks of three were lost, and a read node was handing 30 s of blocks back over a thin link. The validator that it followed refused `disk trust`, but the next one obeyed. Final payments were given up, and the chain halted on the fork.

**Cause.** A gap in [an earlier fix](disk-trust-then-fork-halt.md). A validator compared its lock only with those of its own followers, although its order resumes the chain for all.

**Fix.** A waiting validator tells the others, five times a second, of a later lock that a follower has proven. For 3 s after each such message, none takes the order unless it has that lock itself. This also covers a read node that has pruned.
An order that is taken before the read node has proven its lock still stands, so it [now waits](trust-before-a-read-node-has-linked.md).

**Cost.** One more message between validators, which an earlier build rejects, ignoring its sender for 2 s. After a read node is stopped to give its blocks up, the order takes up to 3 s.

**Test.** `TestNoValidatorTrustsItsDiskWhileAnotherIsOfferedMore` in `internal/node/validator`.
