# Look-ups overruled the system's resolver

> Area: clients.

**Found by** an independent test of reports from other projects' users.

**How it showed.** After one answer that took 400 ms, a read node, a sliced node and an index dialled the second name server's address for good. A Node program whose thread pool was busy ignored `/etc/hosts`.
With a silent first server, the SDK could not find a short name. Dead addresses of one family each delayed the other family by 250 ms.

**Cause.** To get past a silent name server, both libraries asked every server themselves after 250 ms, and believed the first success.

**Fix.** That is deleted, and only the system says what a name means. The fault that it had cured was a dial's deadline of 3 s, which covered a look-up of 5.
Now a client's patience begins after the look-up. In Go a look-up also outlasts its callers, and its answer is kept for five times as long as it took, between 1 and 30 s, so a node's next attempt gets it. The families take turns.

**What the fix broke at first,** as an independent test of it showed. Every dial waited for its look-up, so a subscriber stood for 20 to 35 s at a node whose name got no answer, beside a ready one. Only the race for the first link now waits that long.
The SDK also took a look-up of 5 s for the node's round trip, and so did not hedge. It now times the handshakes alone, and shares and keeps its look-ups.

**Not chosen.** Using an old answer while a slow look-up runs would make a reconnection free, but could send a webhook to an address that its shop gave up days ago.

**Cost.** While the first name server is silent, a new connection takes the system's timeout, and not 250 ms. A sliced node's first sale waits as long, since that opens its connection for calls. `options timeout:1` in `resolv.conf` shortens that.

**Tests.** `lookup_test.go` in internal/dial, and the SDK's `lookup.test.ts`.
