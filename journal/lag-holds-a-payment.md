# Lag holds a payment

> Area: speed. A node denies a payment only by a state that is provably no older than the send. Until it has one, the payment waits.

## Denials

A node judged a send by its own head. With under 450 ms of lag it denied a new key for good, and with more it answered `behind`.

| option | result |
|---|---|
| Leave it to execution | Tried before, and [undone](bugs/stale-node-lets-a-stranger-sign-for-a-victim.md). |
| Leave it to the lane | Not built. A lane of 0.4.0 checks no forwarded payment's key, so a stranger would get through during an upgrade. Every forwarded payment would also be checked twice. |
| Wait for a head that is dated after the send | Not built. It rests on the node's wall clock. |
| Wait for the read index as it was | It dates a peer's status by its arrival. The test's validator then claimed a lock that it lacked. |
| **Wait for a read index that dates each status by its echo of our own clock** | Chosen. No queue or pause can make that too late, and it needs no new message. |

A read node hears only that a current validator had no more than it has. That validator may itself have lagged by 450 ms, so a read node waits so much longer.

The send is judged again after each partial block, so a new key gets in as soon as its grant is there, and only a true denial waits for the proof.
A node holds 4,096 sends for up to a second, and a source has its share of those places. A lane holds as many again for 500 ms, which is within the timeouts of those that forward to it.
Such a payment gives its room in the window back meanwhile. Otherwise 200 taps with invented stamps would shut a lane.

The simulator's doors check no keys, and its lanes' decisions are unchanged, so this rule has no scorecard.

## What is left

- **A node that trails by over a second** still answers `behind`. A client takes a node for dead after 1.5 s, so no longer hold would be heard.
