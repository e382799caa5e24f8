# Ordinary set-ups

> Area: clients. Switchovers, proxies, mounted secrets, slow webhook endpoints and balances at a recent block.

**Problem.** We tried other projects' bug reports on running networks of 248c536e. The ledger was never wrong, but its surroundings broke. Each figure is from one or two runs on a shared machine.

| trial | 248c536e | now |
|---|---|---|
| PostgreSQL's old primary returns as a standby | the index was still stale after 90 s | current in 1 s |
| `CREATE PUBLICATION … FOR ALL TABLES` | the index stopped | it goes on |
| 100 webhooks to a shop that takes 5 a second | 23 to 39 missing after 60 s | none |
| 300 balances at a block 10 s old, at 5,000 payments a second | 237 and 249 refused | none |
| ethers behind nginx, idle for 65 s | the next call hung | answered |

## Choices

Only the chosen options were built. The others were rejected by argument.

**Switchovers.** `target_session_attrs=read-write` cured the trial, because the old server restarted. In a move by logical replication it only turns read-only, and keeps its connections.
Dropping the one that is refused would leave the query pools reading the old server. So one refusal replaces the connections of all three pools.

**Webhooks.** Heeding `Retry-After` for each message keeps a burst together. So the endpoint as a whole pauses, and starts again with one request in flight.
A 429 uses up no attempt, and the message keeps its place. The cost is that an endpoint which answers 429 for ever keeps its messages pending.
For 410 we could have deleted the endpoint, but one misconfigured proxy would then lose a shop's messages. It is paused instead, in memory, so a restarted index asks once more.

**Proxies.** `http.Transport.Proxy` sends a plain `ws://` upgrade as an ordinary request, whose hop-by-hop headers a proxy may drop. So the Go client always asks for a tunnel.
The SDK uses Node's global agent, which needs no new package. With Node 26 we saw it tunnel only TLS.
Webhooks do not obey the environment: a proxy resolves names again, which defeats the check on private addresses, so the operator has to name one that makes that check itself.

**Recent balances.** Keeping every block's changes as it is executed would tax the payment's path on nodes that no wallet asks. So a block is read when a call first needs it, and kept for 40 s as a sorted list of 32 bytes for each account.
By that count, 300 blocks at 25,000 payments a second take up to 48 MB.

**Secrets.** Accepting any file of the process's group would open keys on hosts where all users share one. Only two forms pass: root's file that our group may read, and our own file in the group that has our number, as `fsGroup` leaves a volume.
