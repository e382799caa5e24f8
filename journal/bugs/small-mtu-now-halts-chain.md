# A path that dropped large datagrams halted the chain

> Area: halts.

**Found by** an independent test of hostile input, as refusals (`input/small-mtu-refuses-payments`). An independent test of the core then found that congestion control had made it a halt (`input/small-mtu-now-halts-chain`).

**How it showed.** Four validators with perfect TCP, behind a tunnel that drops datagrams over 1,280 bytes. At 1,000 payments a second, 2 or 3 of 20 blocks became final, and the chain stood still after the load had ended.

**Cause.** A path counted as working if any packet came back within a second, and heartbeats are small. Since congestion control, repairs no longer fell back to TCP either, so some sub-blocks could never arrive.

**Fix.** A path must show that it carries packets of the largest size. It sends a padded probe when it begins and after any loss, as in RFC 8899. While probes keep being lost, it takes TCP, like a path without UDP.

**Cost.** A path with some loss sends 1,350 more bytes every 2 s. The packet format now allows a padded probe.

**Test.** `TestAPathThatLosesLargeOrMostDatagramsTakesTCPUntilItIsMended`.
