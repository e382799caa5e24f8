# A validator whose loop was stuck answered no send

> Area: answers.

**Found by** an independent check of clients' histories: `history/stuck-loop-holds-sends-for-ever`.

**How it showed.** A validator's syncs hung under load until its store took no more writes. Sends to its lane then got no answer until the disk came back.

**Cause.** Only the loop released held payments, noted that the lane had closed, and gave checked payments to the lane.

**Fix.** The goroutine that watches the loop refuses the held payments once the limiter has had no observation for a second. Checked payments wait a second for the loop. Then they are refused, and it can no longer take them.

**Cost.** A timer for each batch of signature checks. A validator that was paused for over a second may answer `cut_off` at once, instead of after 150 ms.

**Test.** `TestAValidatorWhoseLoopIsStuckRefusesEverySend` in `internal/node/validator`.
