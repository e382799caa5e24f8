# Datagrams between validators

> Area: speed. Validators exchange SRTP datagrams with adaptive parity beside TCP, and not QUIC's.

*Partly superseded: sub-blocks now have [a congestion window](congestion-window.md), and go by datagram to near peers too.*

**The problem.** Each pair of validators had only TCP. With 1,500-byte packets and 1% loss the chain collapsed at 25,000 payments a second:
a lost packet holds up the votes behind it, and the congestion window of a long path shrinks below what a busy lane needs.
The protocol above tolerates lost and reordered messages, so it needs neither TCP's order nor its window.

**The choice.** SRTP over UDP, keyed from the TLS connection that already exists, with Reed-Solomon parity that follows the measured loss.
TCP stays for near peers, large messages, and networks that block UDP. [The documentation](../internal/transport/README.md#links-between-validators) describes it.

## Why not QUIC's datagrams

They are subject to QUIC's congestion control (RFC 9221), so random loss would shrink the window much as it does with TCP. That decided it.
They are also acknowledged, and would still need our own shards and parity.

We measured the cost too. One process with four threads held a sender and 39 receivers on loopback. Every 40 ms, for 3 s, the sender sent each receiver
one or four packets of 1,150 bytes. The figures are the process's whole CPU time, both ends and all timers included, over the packets sent: the median of three runs, and their range.

| µs per packet | one packet at a time | four at a time |
|---|---|---|
| quic-go 0.67 | 122 (111 to 127) | 42 (27 to 42) |
| ours, one `sendmmsg` for each message | 87 (78 to 99) | 31 (25 to 33) |
| ours, with segmentation offload (GSO and GRO) | 88 (68 to 105), where offload does not apply | 24 (17 to 26) |

The machine was a shared virtual one, and the runs are noisy. Four packets cost little more than one, and a profile showed mostly system calls and the
scheduler. So this mainly measures waking an idle receiver, and the gap to quic-go is smaller than we had expected.

## Forty validators on one machine

These runs used emulated regions, 15,000 payments a second and 10 to 12 s each. The protocol was still the one written for TCP, with statuses sent as `Heartbeat`,
Raft's messages as `Urgent` and sub-blocks as `Push`. The emulator delays a stream's lost packet by a round trip but has no congestion window, which flatters TCP.

| | all by TCP | with datagrams |
|---|---|---|
| no loss, 5 read nodes: p99 of 'paid', and a validator's CPU per payment | 213 ms, 37.3 µs | 212 ms, 35.8 µs |
| 1% loss from second 1, 5 read nodes: p99 | 274 ms | 449 ms |
| the same, in each second from 2 onwards | 234 to 308 ms | 223 to 304 ms |
| 1% loss, no read nodes: p99 | 254 ms | 502 ms |
| the same, in each of the last six seconds | 224 to 269 ms | 173 to 224 ms |

Other work shared the machine during the last two rows, most of all in the first half of the run with datagrams. An earlier pair of those runs, at a
load average of 33 to 44, had a p99 of 403 ms by TCP, and refused 6,081 purchases with datagrams. So these runs show that datagrams cost no more CPU,
and do not yet show a gain. With read nodes, the slow purchases were those around the start of the loss, when messages have no parity yet and that protocol
is slow to repair them. **The protocol above has to repair quickly: parity does not replace that.**

## Smaller decisions

These come from reasoning, not from measurements.

- **Offload only on a clean path.** A queue on the sending host may drop an offloaded burst as a whole, which no parity survives. Offload was [later removed](unproven-mechanisms.md).
- **The receiver judges the cause of a loss.** The first plan was for the sender to ignore loss while the round trip is high. But a queue can fill and drain between two
  samples, and may be in the other direction. The receiver sees the one-way delay of the very packets beside the gap.
- **A socket for each peer.** The default receive buffer is too small for everyone's bursts during a 30 ms pause. Also, packets that wait for a dead
  neighbour's ARP reply are charged to the sending socket, and would block the packets for everyone else.
- **A silent connection is abandoned, not closed.** A close means that the peer has died, and ends the datagram session. Closing a stalled connection would
  thus end the datagrams just when they are needed.
- **Every packet carries its full sequence number,** for four bytes. Plain SRTP guesses the high bits, and guesses wrongly after 32,768 packets lost in a row.

**Not handled.** A path that passes small datagrams but silently drops full-sized ones counts as working, with high loss. And a link that drops excess traffic
without queueing it first looks like random loss, so parity rises there, up to its cap.
