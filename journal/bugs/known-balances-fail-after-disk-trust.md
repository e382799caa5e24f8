# After `disk trust` from backups, running clients get no balance until the chain is as long as before

This is [a known issue](../../docs/known-issues.md#clients). `clients/known-balances-fail-after-disk-trust` shows it.

**Found by** an independent test of the clients.

**How it shows.** All disks are lost, and the chain resumes from backups. A Go or TypeScript client that was running before pays on it, but its balance fails with `behind`. No answer is wrong, and a new client works.

**Cause.** A client never asks for a state older than the latest seq that it has reported. It [lowers that for a restart](balances-fail-after-a-forced-restart.md), which it can verify. `disk trust` leaves nothing signed.

**A cure has not been tried.** Lowering it on a node's word would let one node give a balance from before a payment that the client has reported, which is what the rule is for.
A proven final block with a lower seq and a later slot would be sound evidence. The clients would have to keep the slot of what they report, and the answer about a balance does not give one.

**Test.** The script, which is expected to fail.
