# One caller took a sliced node beyond the size in the manual

> Area: strangers.

**Found by** floods of real processes with the settings of `deploy/`, from one address, while a till sold twice a second.

**How it showed.** The tills were served throughout, but the node outgrew its 128 MiB. Under such a cap the kernel would have ended it.

| flood | MiB before | MiB after, in 30 s |
|---|---|---|
| requests of 1 MiB on 200 connections | 172, in 10 s | 98 |
| subscriptions that are never read | about 170, in 20 s | 83 |
| answers that are never read | about 115, in 20 s | 38 |
| waits that are passed up | about 70, in 20 s | 78 |
| waits for a member's requests | about 50, in 20 s | 48 |

These are peaks without the program's own 53 MiB of pages, which the kernel can drop. An idle node has 11. No sale took over 0.5 s.

**Cause.** The limits on clients were those of a read node of 4 GiB. And Go's collector knows of no control group, so it let the heap double.

**Fix.** `deploy/sliced.toml` has limits that fit. The node keeps its heap to three quarters of its control group's memory.

**What was not tried.** The test's machine gave us no control group of our own. `GOMEMLIMIT=96MiB` stood in for the cap, and we read the peak from the kernel.

**Test.** `TestTheCollectorKeepsBelowTheLowestCap`.
