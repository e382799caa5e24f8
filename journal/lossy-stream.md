# The stream to read nodes on lossy links

> Area: clients. The stream crosses a lossy link as pieces with parity, on 48 TCP connections.

The problem: at 25,000 payments a second a read node needs about 56 KB every 100 ms. It came over one TCP connection, and with
stock congestion control (CUBIC) and 1% loss, an 80 ms connection carries about a third of that. The stream must also keep working
through TLS and HTTP proxies, and without any setting in the kernel. [The documentation](../internal/node/relay/README.md#lossy-links) says what was built.

## How it was measured

`scripts/lossy-stream` puts a validator's relay server and one read node in two network namespaces, with 1,500-byte packets and CUBIC.
`wirefilter` delays the link, and nftables drops packets at random on their way to the read node. The figure is the time in ms from the
validator's showing a partial block to the read node's, so it includes half the round trip, and about 5 ms of decoding and executing at 25,000 a second.
The first 3 s are left out. Each figure is one run, on a machine that had other work too.

## A far upstream, 80 ms away, at 25,000 a second

Without loss the p50 is 45 and the p99 is 47 to 49. The first row ran for 15 s, and the others for 40 s.

| design | 1% loss: p50, p99 | 3% loss: p50, p99 |
|---|---|---|
| one connection | 6,448 and 10,955, and growing | 8,556 and 15,756, and growing |
| 32 connections, no parity | 267, 696 | 459, 1,122 |
| 16 connections with parity | 45, 127 | 126, 235 |
| 32 connections with parity | 45, 53 | 45, 126 |
| **48 connections with parity** | **45, 52** | **45, 51** |

With 48 connections and 3% loss in both directions, 100 s gave 46 and 48. At 2,500 a second one connection has the capacity, but 1% loss still gave it a p99 of 267, against 42.

More connections alone are not enough: a partial block waits for its slowest piece, and one of its 40 packets is lost in a third of all cases.
Parity alone is not enough either. With 16 connections each piece is four packets, and after a loss TCP allows that connection fewer than four in a round trip,
for several round trips. Pieces of two packets fit the smallest window that an ordinary loss leaves. A partial block then takes 22 data and 7 parity pieces,
and 48 connections leave enough that are not busy with a repair. At much higher rates the pieces grow again, so expect the rows of 32 and 16 at two and three times the rate; that was not measured.

The variants differ only in the constant `stripe.Subflows`, and in `parity: 0` in `shapeFor`, so they have no commits of their own.

## A near upstream, 2 ms away, with 1% loss

Runs of 100 s, each giving the p50, p99 and worst. Without loss, 25,000 a second gives 6, 8 and 15.

| payments a second | one connection | and a probe when the acknowledgement is late | and subflows |
|---|---|---|---|
| 300 | 2, 55, 56 | 2, 11, 12 | 2, 2, 11 |
| 2,500 | 2, 56, 56 | 2, 12, 20 | 2, 4, 12 |
| 25,000 | 13, 28, 224 | 14, 28, 215 | 7, 9, 18 |

The 55 ms are a lost last packet, which TCP noticed only when the next certificate followed it. I had expected the probe to be the whole cure for near links, and at first
opened subflows only on far ones. It is the cure at low rates. At 25,000 a second, though, loss keeps the window so small that a partial block takes several round trips, and a probe cannot
leave a full window. So near links are striped too. With 3% loss the striped near link gave 7, 9 and 166.

## When to open the connections

At first a far link also counted as lossy if its statuses were often a round trip late. That was a mistake: a busy processor makes them late too. With 300 read nodes on a
starved machine, links were striped 1,353 times in 40 s, which made the overload worse. Commit 8ae36df is the last with that sign.
The only evidence now is the kernel's count of packets that arrived out of order. The price is that loss on the far side of a proxy goes unseen.

The final rule, in runs of 50 s:

| link | p50 | p99 |
|---|---|---|
| 80 ms, with 0.1%, 1% and 3% loss | 46, 46, 46 | 48, 48, 49 |
| 2 ms, 1% loss | 6 | 10 |
| 80 ms, 1% loss, BBR | 46 | 73 |
| 80 ms, 1% loss, at 2,500 a second | 41 | 83 |

The last row is worse than the 42 above, probably because small partial blocks take several seconds to show three losses. Six such runs beside a 300-node benchmark, with a load average
of 160 on 32 cores and a stricter rule of four losses in 4 s, had p99s of 65 to 276, and were never stale.

## Designs that were not built

- **Datagrams with parity** would avoid the 48 connections, but pass no HTTP proxy, and need an open UDP port on every read node. TCP would have had to remain for everyone else, with the same problem.
- **The whole stream from two upstreams** doubles the bytes, and two connections that each carry a third of the stream are still too slow.
- **Fetching a late partial block from a standby** does not help a node whose only upstreams are lossy. It is the right answer to an upstream that fails, and the tree now [does that](racing-upstreams.md).

## What it costs

A striped link carries about 30% more bytes, and takes 48 more sockets at each end. Like any use of parallel connections, it takes more than one connection's share of a congested link.
That is bounded: the live stream cannot go faster than the chain, catching up slows down when a queue builds, and a validator has at most four followers.
