# A host that was suspended

> Area: consensus. The clocks count a suspension, so a node that wakes knows that it is stale.

A node is current for a few hundred milliseconds after its last news, by a monotonic clock. On Linux that clock stands still while the host is suspended. An independent review
suspected that a node which wakes would pass old state off as current. It did. With ten minutes of suspension given to the tests, a read node called itself current for another 409 ms,
and a lone validator called the slot from before the suspension current. The index judged by the same clock. We could not suspend a real host, so the kernel's behaviour is taken from `clock_gettime(2)`.

| option | verdict |
|---|---|
| Compare with the wall clock | A jump of the wall clock would make every node stale at once, and wall clocks may be wrong by any amount. |
| `CLOCK_BOOTTIME` everywhere | Enough for read nodes. But a time service slews it, which is [why validators read the raw clock](chain-time.md). |
| A goroutine that watches for a gap | A request can be answered before it has run. |
| **Add `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC` to each clock** | Chosen. Slewing cancels out, and what is left is the suspension. To the protocol that is then a pause, which is well tested. |

A reading costs 0.63 µs on a busy shared machine, in two system calls. Nodes read it for each call of the API and each message, and a lane's owner twice for each send.

**A wrong turn.** We first took the monotonic reading from `time.Since`, which halves the cost. Under `testing/synctest` that clock shows the year 2000, so one such test
convinced the whole process that it had slept for decades, and every later test failed.

Timers still stand still during a suspension, so they fire up to one interval late. Nothing that is said to a client depends on one. A hypervisor that stops all of a guest's clocks cannot be seen from inside.
