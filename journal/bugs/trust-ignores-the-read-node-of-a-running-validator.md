# `disk trust` gave up what the read node of a running validator held

> Area: finality.

**Found by** reading the code of [an earlier fix](disk-trust-then-fork-halt.md), and shown by `epochs/trust-ignores-the-read-node-of-a-running-validator`.

**How it showed.** One validator of three was cut off while the others finalized a payment and then lost their disks. A read node held the payment, and reached only the first. The order to an empty validator was obeyed, and the payment was given up.

**Cause.** Only a validator whose own disk was in doubt asked its read nodes. One that had never stopped waited for nobody, as far as it knew.

**Fix.** A validator also asks while fewer than a majority can vote with it, and tells the others what it is shown. It takes the blocks on the same terms as any other: a majority is in touch, and none has more.

**Cost.** A validator that is cut off verifies a certificate from each read node that is ahead of it.

**Test.** `TestAValidatorThatNeverStoppedTakesBlocksBackToo` in `internal/node/validator`.
