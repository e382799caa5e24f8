# A devnet's ports and processes

> Area: testing. Ports and processes that leave nothing behind.

These choices come from reasoning about how a test network goes wrong, not from measurements.

**Ports.** Asking the system for a free port gives one from the range that outgoing connections use. While a
killed node is down, any of thousands of redials could be given its port, and the restart would fail. So ports
come from below 32768. That leaves two devnets that choose the same port. Lock files would need a shared folder
and would outlive a crash. A devnet instead binds the *UDP* port of the same number for as long as it runs: every
other devnet sees that, the node's TCP listener does not mind it, and the system releases it however the devnet ends.
Since validators began to use UDP themselves, the claim is the UDP port whose number is higher by 32,768.

**No process left behind.** A handler cannot run after SIGKILL, and a node that watches a pipe cannot act while
it is paused. Linux's parent-death signal covers both. It fires when the *thread* that started the child ends, so
each node's supervisor keeps its thread until the node is gone. A killed devnet cannot remove its temporary folder;
the next one removes any whose lock is free.

**Aiming at the proposer.** A read node shows a partial block up to 40 ms after its proposer, which is much of the
100 ms until the next one. So a fault with `after_partial` listens at every validator, and strikes from the first
to show that header.

**Start-up.** Addresses are derived on all cores. With 40 validators, 20 read nodes and 3 million accounts, the
command reached the load in 6.3 s and 9.7 s in two runs on a shared 32-core machine.
