# The first refusals of an overload wait half a second

> Area: load.

This is [a known issue](../../docs/known-issues.md#load). `history/known-refusals-wait-half-a-second` shows it.

**Found by** an independent check of clients' histories.

**How it shows.** Five validators on four cores were flooded with 25,000 payments a second. Of 107,389 refusals, 1,021 took over 700 ms, and the slowest 911. In that run's other overloads the slowest took 468 to 514 ms.
Promise 9 says "at once", and the documents used to allow 250 ms.

**Cause.** A payment that finds no room is held, in case the window opens or the alarm is false. [A fix](burst-accepted-and-dropped.md) raised that hold from 250 to 500 ms. Only when the first has waited so long does the lane refuse at once.
The rest of the 911 ms was not traced. The processors were 89% busy, and also ran the client.

**What was tried.** A hold of 250 ms. In one run of the script the slowest refusal then took 340 ms, against 570 and 592. But six tests of `admission` fail, among them `TestNothingIsRefusedWithinCapacity`:
of a sudden 25,000 a second that its link could carry, a lane refuses 7,168, where it now refuses none. That breaks the other half of the same promise, so it was not kept.
Refusing at once only what no doubling of the window could let in has not been tried.

**Test.** `TestKnownIssueTheFirstRefusalsOfAnOverloadWaitHalfASecond`, which is expected to fail. `TestNoBurstIsHeldBeyondTheLongestHold` keeps it from getting worse.
