# After `disk trust` from backups, running clients get no balance until the chain is as long as before

> Area: clients.

This is [a known issue](../../docs/known-issues.md#clients). `clients/known-balances-fail-after-disk-trust` shows it.

**Found by** an independent test of the clients.

**How it shows.** All disks are lost, and the chain resumes from backups. A Go or TypeScript client that was running before pays on it, but its balance fails with `behind`. No answer is wrong, and a new client works.

**Cause.** A client never asks for a state older than the latest seq that it has reported. It [lowers that for a restart](balances-fail-after-a-forced-restart.md), which it can verify. `disk trust` leaves nothing signed.

**What was tried.** The answer about a balance gave its slot, and both clients kept the latest slot that they had reported. On `behind`, they lowered the seq if every one of their nodes proved a final block with a lower seq and a later slot.
A node that is merely stale cannot do that, and with it the script held, in Go and TypeScript.

**Why that was not kept.** It turns an error into a wrong answer. In one run, copies of the backups were resumed while the real chain ran on, and a Go wallet's URL was pointed at them.
It had paid 2.00 of its 1,000.00, which was final, and was then told that it had 1,000.00. Without the change it got an error.
Such copies send the same bytes as a chain that was rightly resumed, so a cure needs something that the operators have signed, such as a restart.

**Test.** The script, which is expected to fail.
