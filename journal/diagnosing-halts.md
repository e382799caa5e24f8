# Saying that the chain has halted, and who is at fault

> Area: consensus. Each node samples itself and its peers, names what is wrong with each, and damps what it logs.

**The problem.** An independent review froze three of five validators. In 45 s of halt the other two and the read node logged nothing. A dead peer kept its last healthy
round trip in the metrics, and `/readyz` said "in touch with only 2 of 5" without saying which. The one line that there was, "heard from a validator again", came from the core,
once for each peer and for every gap of 300 ms: too late to help, and 39 lines at once in a network of 40.

**Where to decide.** These options were weighed on paper, and only the last was built.

| option | why, or why not |
|---|---|
| Log in the core, whenever a peer's liveness changes | Liveness is tuned for failover, and turns at 300 ms. The log would flood, and damping it would put more rules into the protocol. A core that is stuck logs nothing. |
| Put every peer's state into the core's `View` | That is copied after every turn of the loop, so payments would pay for it. |
| Leave it to Prometheus | A scrape every 15 s misses flapping, and each company scrapes only its own validator. |
| Sample from the driver, five times a second | It is one more event on the loop every 200 ms, and nothing for each payment. It never waits for the loop, so it can report that the loop is stuck. |

The core gained one method that only reads, `Peers`, and lost its log line. No message changed: a heartbeat already says whether its sender hears us, whether it votes, and its reach and backlog.

**Down, frozen or cut off.** Heartbeats cannot tell these apart, and the cure differs. But a validator already calls each peer that it has no link to, once a second, to exchange proofs of epochs.
The mesh now keeps that call's error. A refused connection means that no process listens. One that the kernel accepts and nobody answers means a frozen process. Anything else is the network or the host.
A proxy in front of the peer port would blur this, which is why the log says what was seen as well as what it means.

**A halt, or only this node?** A node cannot know, so its message says both, and the runbook says how to find out from a second node.

**Keeping the log short.** Trouble is logged once it has filled 2 s of the last 10, so that blips add up. Its end must last a second, and twice as long each time that it has returned, as routers damp a flapping route.
Peers that change together share a line. Under all of that, the logger lets any one message through 40 times at once, and then every 10 s. That also bounds the older lines, such as "taking over as proposer", which a flapping peer caused every 2 s.

**Measured**, once each, on a crowded 32-core machine. The lines are those of one validator that no fault targeted.

| validators | fault | lines | what they said |
|---|---|---|---|
| 40 | none, for 15 s | 0 after the start | |
| 40 | 21 frozen for 15 s | 5, and 5 at the end | the halt after 2 s; all 21 as silent, and 4 s later as frozen |
| 40 | 19 cut off for 2 s in every 4, eight times | 10 | the 19 as flapping, and one real halt |
| 5 | none, at 5,000 payments a second for 20 s | no warning on any node | |
| 5 | one muted | 1, and 1 at the end | silent. The muted one called all four deaf |
| 5 | every sync of one delayed by 400 ms | 1, and 1 at the end, beside one takeover | slow, with a round trip of 2 ms and a reach of 571. Its own log blamed its disk |
| 5 | three killed, and one started after 17 s | 6 | at last: a majority is in touch, but only 2 of them can vote |

**What went wrong.**

- *Every first outage seemed 3 s too long.* No node is healthy while it starts, and that was counted as the outage's first episode.
- *A validator that had become 80 ms slower was not named.* Slowness was only a reach above the median, and a validator in the middle of the map has that much to spare. Its round trip is now also compared with its own past.
- *It was then shown with its old round trip,* which pointed at its disk. The figure was the least of several seconds, and is now that of the last one.
- *A link that had just healed was called lossy,* because the estimate counts what was sent into the cut. Loss is now ignored for 30 s after an outage.
- *Validators whose cut kept coming and going were called deaf,* which each is for a moment as it returns. A state that has only just followed another no longer names the trouble.

**Left as it is.** One node cannot tell a slow disk from a slow processor at a peer; that peer's own log does. A validator that is always 60 ms further from a majority than most is always called slow.
The thresholds were chosen by judgement, and have not been tried on real networks.

**The metrics' port.** `/metrics` names every peer's address, and was on the public port. Test networks need it there, so `--metrics-listen` is an option, which the files in `deploy/` set.

**Renewing a certificate.** Watching the files would need no signal, but would see the new key beside the old certificate. With SIGHUP the operator says when both are in place, and renewal tools already have a hook for that.

## A blind test

An independent reviewer was given only the logs, one scrape of the metrics and the runbook, for three halts of five validators: one killed and two frozen; one killed, one rebooted and one emptied; and one with wrong addresses, one frozen and one stopped.
They named every validator at fault, and the cause, in all three. One healthy validator's files named the culprits, but cannot tell a deliberate stop from a wrong address.
They nearly missed the empty disk, which the message now names. A validator with wrong addresses still tells its operator to bring the healthy ones back.
