# Deleting the scripts that showed bugs

> Area: testing. Why the scripts that showed bugs were deleted, and what their last run found.

**Problem.** At 248c536e, `bugs/` held 540 scripts, each of which showed one bug on real processes. CI ran none of the 493 for fixed bugs, and passed whatever the other 47 did.
The tests of known issues skipped when their bug showed, and passed when it did not, so nobody would have noticed a cure.

| option | result |
|---|---|
| Run them all in CI | They need root, and most take half a minute or more on four cores. Many depend on timing. |
| Keep them without running them | They decay. Removing `disk init` alone broke the harness of every area. |
| **Give each fix an ordinary test, and delete them** | Chosen. The journal already named such a test for most. |

**Their last run.** The scripts about finality were first carried over to [`kestrel resume` and successors](../docs/recovery.md), with an operator who gives only the true epoch.
One found a regression: when both sides of a fork had removed each other's validators, [read nodes no longer halted](bugs/restarted-validators-do-not-halt-their-read-nodes.md).
That rule and its tests had been deleted along with `forks-settled-through`. Other rules had stayed but lost their tests in the same way, and got new ones.

**Known issues** now fail their test when they stop showing: see `internal/lab/knownissue`.

**What it costs.** Nothing repeats the floods that measured what one client can cost a node or an index, or the long runs of shops and readers under faults.
Several known issues that only real processes showed now have no test. [The list](../docs/known-issues.md) says which.
