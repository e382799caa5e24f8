# One client with thousands of connections stopped all payments through a node

> Area: strangers.

**Found by** a test in which one client floods each method and port while another pays: `input/costliest-client`. `TARGET=10` aims it at a read node.

**How it showed.** At a validator on three cores, with the default limits, purchases went unpaid in 11 of the first 19 attacks, mostly all of them. In six, SIGTERM had not stopped the node
after 10 s. One took it past 3 GiB, where the script killed it. Even requests that were all turned down were enough. Two later attacks, with transfers that cannot be paid for, delayed purchases by up to 5 s.

**Cause.** A rate bounds what a source does in a second, and not what it does at once. Go shares the processors among goroutines, so 3,000 busy connections left the node's own work a 3,000th each,
and each could hold a request of a MiB, a block, or a batch's answers. One address could hold every connection, and with them the places that are kept for quiet ones.

**Fix.** `internal/node/rpc/places.go` bounds what a source does at once: how many of its connections are ready to run, and how many large requests are read, batches served and blocks built.
The last quarter of the connections, and the last eighth of all other places, are kept from any one address with many connections. A batch is refused while too many answers are unread, and given up
when its client goes or the node stops. Refused transfers count as wasted calls, signers are recovered on a quarter of the processors, and large buffers are not pooled.

**Cost.** Behind a proxy, where all clients are one address, a node takes 12,000 connections unless `limit-source-connections` is raised, and their batches share half of the processors.
So do all calls for the contents of blocks. A message of over 128 KiB needs a new buffer. The effect on throughput was not measured.

**Result.** All 21 attacks pass. The most memory was 927 MiB, and the slowest stop took 4.2 s. The script does not use TLS, tokens, the binary encoding of sends, or more than one address.

**Test.** `TestOnlyAFewOfASourcesLargeRequestsAreReadAtOnce` and the tests after it, in `internal/node/rpc`. Work takes no time on their clock, so only the script shows the sharing of processors.
