# What a send costs its lane, and its gateway

> Area: speed. What a send costs its lane, a read node and the Go client, and the constants that capped one lane.

One firm may bring half of all traffic, so one lane must take 125,000 sends a second. A profile at 35,000 a second over three lanes had put a send at 29 µs beside its signature.
The work that cannot be avoided is two hashes, three cache misses in tables, a copy, and a share of two system calls. We estimate that at 2 µs.

All figures are from five virtual processors of a Zen 4 that other work kept busy, where a cache miss took up to 0.8 µs. Builds alternated, and slashes separate runs.
A small program called `Conn.Send` on two connections, and the validator's batch check was compiled out. Each row adds one change to the row above.

## Straight to the lane, at 100,000 a second

'The door' is reading, admitting, placing and answering, from a profile.

| change | the door, µs | the whole validator, µs |
|---|---|---|
| none | 18.7 / 18.6 / 18.0 | 26.2 / 27.1 / 25.3 |
| clocks reused for 250 µs, and the core's view shared | 13.6 / 15.1 / 14.0 | 21.4 / 24.4 / 22.1 |
| a table of nonces that never deletes | 13.1 / 14.2 / 13.0 | 21.2 / 21.9 / 20.9 |
| fewer closures, and no copies of headers | 12.5 / 12.2 / 10.2 | 20.3 / 20.2 / 17.5 |

- **A reused reading must not hide a suspension,** during which Go's monotonic clock stands still. So it is also dropped when the wall clock moves.
- **The nonces mattered for their stall.** The voting loop deleted a second's entries from a map in one step. In `BenchmarkAdmit` the longest call fell from 117 ms to 12.
  We left the table on the loop, where placing costs about 2 µs. Moving it would save no processor time.
- **This is five times the estimate.** No part dominates: decoding into fresh memory takes 1.7 µs, the table of open sends 1.7, admission 1, the look-up 0.5. A send still allocates about 2 KB.
  About 8 µs fall on the connection's goroutine, so a gateway near 125,000 a second needs two connections. The next step would be to pass whole messages through the door, in reused memory.

## Through another node

| change | read node at 60,000, µs | its validator, µs | a validator that forwards 40,000, µs |
|---|---|---|---|
| none | 26.8 / 26.8 | 20.7 / 20.5 | 47, in one run that left 26,000 unanswered |
| all of the above | 24.7 / 24.5 | 19.2 / 19.1 | 41.2 / 39.3 |
| and the three below | 21.4 / 22.0 | 16.4 / 16.7 | 31.9 / 28.1 |

Those three were not timed apart. A link lets small messages gather for 250 µs once they come thick. A repeated answer's JSON is remembered, which needs no new message.
And each hop checks one signature in 256 singly, where it had checked one in 32.

## Constants that capped a lane

| constant | cap, a second | now |
|---|---|---|
| 16,384 payments in flight on a read node's link | 33,000 while a lane holds them for 500 ms | 65,536 |
| A window opened by 1,500 each 20 ms | 75,000 after a step | or by what the chain carries meanwhile |
| A lane's rate was 1.25 times what probes showed | 13,000 to 83,000 on real hosts, until it had delivered more | [removed](bursts.md#on-eight-core-hosts) |
| A proof counted as 50 calls | 9,600 `Pay` calls from one address, as measured | 4, for a fresh receipt |

## The Go client

`Pay` cost 346 µs with one validator, of which 140 went on the same header and certificate for every receipt. With those verified once, and no goroutine for each wait, it cost 212, in one run each.
About 50 µs of the rest is JSON, and 25 the signature. A certificate of 21 votes adds more JSON, which we have not measured. `Conn.Send` costs 7 µs beside the signature.

**A crowd of calls collapsed after a halt.** With 3,000 open on one core it recovered, but with 20,000 and a halt of 5 s it had not done so half a minute later. There were three causes:

1. One call that waited 1.5 s behind other answers ended its connection, and all its work began again. The SDK already waited while answers kept coming.
2. Each expired purchase asked two nodes for the latest block. They now share a question.
3. Every open purchase was signed again twice a second. After three failures they now take turns, in both clients. In a test, 300 purchases had made 4,949 sends in 6 s, and now make under 1,500.

| that crowd, for 26 s | paid | ended after | connections to three nodes | blocks asked for |
|---|---|---|---|---|
| before | 20,789 | 40 s | 19 | 67,364 |
| with all the client's changes | 48,586 | 30 s | 6 | 96 |
