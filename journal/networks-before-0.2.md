# Real networks

> Area: speed. Earlier builds with packet loss and thin links.

What was measured with packet loss and thin links. [The network](../docs/architecture.md#the-network) explains the design. **Some aims are missed**, and those figures are in bold.

## Four kinds of thin links

[`scenarios/thin-links-on-hosts.json`](../scenarios/thin-links-on-hosts.json) ran once with each program, on the same 50 four-core virtual machines: 40 validators in five regions, 20 read nodes, and 25,000 purchases a second from the shipped clients.
Packets held 1,500 bytes and TCP used CUBIC. *Before* is 6bfce03, and *after* is fc83a48, which has [congestion control](../internal/transport/README.md#congestion-control). At one reading the median host was 40% busy, and the busiest 50%.
Such hosts differ in speed by up to a factor of two, and their traffic goes through tunnels on their own processors. The full reports are [before](results/hosts/thin-links-before.txt) and [after](results/hosts/thin-links-after.txt).

The file describes the links between regions as one for each region. In these runs each pair of regions had its own, and each sender had a queue of about 50 ms with a share of that link's speed. Every condition began 10 s later than the file says.

| condition | aim | before | after |
|---|---|---|---|
| none | | p99 247 ms | p99 225 ms |
| 1% loss and links of 100 Mbit/s, together | p99 at most 270 ms, and nothing refused | **2,802** | **422**; no purchase refused |
| links of 20 Mbit/s | at least 6,000 a second finalized | 6,394 | 6,806 |
| 25 Mbit/s between each pair of regions | at least 10,000 a second | **7,589**, with 401 accepted sends dropped once it had begun | 24,178, with none dropped then. One region fell behind, so the p99 was **8.1 s**. |
| those links return | p99 under 300 ms within 5 s | **13 s** | 2 s |
| one region's four links at 5 Mbit/s for 15 s, and then at 60 | that region under 300 ms within 15 s | **not within 25 s** | 14 s |
| the whole run: purchases without an answer | none | **13,673** | none |
| violations that the [check](../docs/testing.md#checking-a-history) found, without `--strict` | none | **470** | none |
| a validator's processor time for each payment | | 42.3 µs | 42.4 µs |

**Verdicts were still late.** As the clients measure it, the slowest took **1.9 s** on links of 20 Mbit/s, **3.9 s** at 25 Mbit/s between regions, and **15 s** in the region that was nearly cut off. The check has no limit for that time under a fault.
Part of it is the wait of shops whose own read nodes had said that they were stale, but the chain also went 1.8 s without a final block at 25 Mbit/s.

**Accepted sends were still dropped:** 353 in the whole run, against 510. None was in the steady part of a condition, so they came within about five seconds of a change, some of which took 2.5 s to apply.
The check did not find them to be within half a second of a shrink. It let them pass only because replies were slow at the time, which it then took for a stalled machine. Today it would count them. It also let 40 of the 510 pass.

The report does not show whether the other four regions stayed under 300 ms while one was squeezed.

### The two scenarios on one machine

    kestrel bench --scenario scenarios/thin-links.json --regions --clients shipped
    kestrel bench --scenario scenarios/thin-region.json --regions --clients shipped

Three runs of each program in turn, on a 32-core AMD EPYC that ran nothing else. *Before* is 6bfce03, and *after* is 18b5a72. The load's shops changed in between: they now close a connection that they have left, as the real clients do.

| scenario | aim | before | after |
|---|---|---|---|
| `thin-links` | no violation | 0 / **1** / 0 | 0 / 0 / 0 |
| | at 25 Mbit/s, the worst second's p99, ms | 318 / 225 / 215 | 304 / 309 / 275 |
| | p99 under 300 ms, 3 s after the links return | **7 / 6 / 5 s** | **6 / 5 / 6 s** |
| | verdicts within 1.5 s | **1.6 / 1.7** / 1.4 | **2.4 / 2.4 / 2.2** |
| `thin-region` | no violation. All were drops that no fault excuses. | **2** / 0 / **5** | **5 / 2** / 0 |
| | no purchase without an answer | **461 / 2,576 / 431** | 0 / 0 / 0 |
| | the other four regions' p99 at most 300 ms; the worst of them | 279 / **401** / 239 | **1,342** / 204 / **335** |
| | no second's p99 over 300 ms from 35 s on; the worst | **6,946 / 6,918 / 6,260** | 239 / 200 / 210 |

The rest of this page is from before congestion control.

## On separate hosts

Forty validators on four-core virtual machines in five regions, with 300 read nodes, as in [the earlier runs](hosts-before-0.2.md#the-machines) but with packets of 1,500 bytes.
Each run offered 25,000 purchases a second from plain clients, and stepped through the conditions below in order. Each figure covers 60 s, starting about 2 s after the change.
Under CUBIC and without loss, the median host was 41% busy and the busiest 53%. One validator then used 34 µs of processor time for each payment.
The reports are in [results/networks](results/networks). These runs recorded no histories, so they were not [checked](../docs/testing.md#checking-a-history).

Each cell gives CUBIC and then BBR: one run of each, on the same hosts, at commit b4d1019, which still [shared its signature checks](shared-checks.md#switched-off). The hosts' memory had been touched once beforehand, because a virtual machine is slow the first time.

| condition on every validator | aim for the p99 of 'paid' | p99, ms | refused | accepted, then dropped | slowest verdict, ms |
|---|---|---|---|---|---|
| none | 220 | **232 / 235** | 0 / 0 | 0 / 0 | 909 / 931 |
| 0.1% loss | 240 | **241 / 244** | 0 / 0 | 0 / 0 | 798 / 1,010 |
| 1% loss | under 300 | 234 / 255 | 0 / 0 | 0 / 0 | 838 / 873 |
| 3% loss | | 241 / 247 | 0 / 0 | 0 / 0 | 893 / 912 |
| 100 Mbit/s | under 300 | 254 / 269 | 0 / 0 | 0 / 0 | 875 / 861 |
| four validators on 20 Mbit/s | 240 for the other lanes | 228 / 231 | 0 / 0 | 0 / 0 | 907 / 892 |
| 20 Mbit/s | | most are refused | the excess | 0 / 0 | 1,316 / 1,303 |

Nothing was revoked or left unanswered. At 20 Mbit/s the aim is to finalize 5,000 a second, and the runs finalized 6,070 / 5,990.
In the four seconds around the shrink to 20 Mbit/s, 0 / 743 accepted sends were dropped, and the slowest verdict took 1,366 / **1,584** ms.

Without loss the p50 was 140 ms, of which the beat and the distances explain about 85. We have not traced the rest. Loss adds little: the p99 differs more from one minute to the next.
For comparison, a review of the first design saw 78,975 accepted purchases dropped at 1% loss, and 154,319 at 100 Mbit/s. [The second design's runs](full-links.md#the-runs-on-hosts) are in the journal.

### Thin links between regions

At the end of the CUBIC run, what each region could send to each other one was cut to 25 Mbit/s. Wallets and read nodes shared those links. **Promises 8 and 9 do not hold there yet.**

| in the 30 s after the change | finalized a second | accepted, then dropped | slowest verdict, ms | revoked |
|---|---|---|---|---|
| before [one copy for each region](one-copy-per-region.md), under BBR | 1,056 | **11,155** | **7,899** | 163 |
| b4d1019 | 10,508 | **918** | **4,150** | 0 |
| 5932081, on other hosts with 20 read nodes | 10,764 | 0 | **3,880** | 0 |

The validators' logs show the cycle. Admission goes by three quarters of the validators, so it does not slow down for one region, which is a fifth. That region falls behind. When more follow,
the chain waits for them, for 2 to 6 s, and then speeds up until a region falls behind again. The slow verdicts are probably those at the read nodes of such a region.
In a run with 10 Mbit/s between regions, the chain waited for over 20 s. We think that read nodes which were catching up took most of the links.

## On one machine

    kestrel bench --scenario scenarios/thin-links.json --regions

Three runs at 7bce607 on a 32-core AMD EPYC that ran nothing else, at 5,000 purchases a second. Its host withheld 448, 267 and 113 processor-seconds during the three sittings.

| aim | measured |
|---|---|
| nothing refused at 25 Mbit/s | 0 / 0 / 0 |
| at least 1,000 a second finalized at 6 Mbit/s | 1,604 / 1,860 / 1,641 |
| nothing dropped, except what was accepted in the second around the change | **1** / 0 / **2** outside that time, and 0 / 163 / 134 in it |
| no violation | **1** / 0 / **2** |
| p99 under 300 ms, 2 s after the links return | **307** / 228 / 198 |
| verdicts within 1.5 s | **1,940 / 1,969 / 1,806** |

In the same sitting, 40 validators were offered 14,000 and then 56,000 purchases a second. The machine could not carry even the first.

| offered | finalized a second | dropped | slowest verdict, ms | `cut_off` |
|---|---|---|---|---|
| 14,000 | 10,738 / 11,273 / 10,824 | 0 / 0 / 0 | **1,519 / 1,741** / 1,498 | none |
| 56,000 | 9,923 / 12,112 / **9,090** | **12** / 0 / 0 | **2,756 / 1,570 / 2,965** | none |

Both tables are from before [the present admission](remembering-capacity.md#before-and-after), and `thin-links` has not been run since. With it, six runs at 56,000 a second finalized 9,204 to 12,998 a second
and answered no `cut_off`. One dropped 9 payments, and their slowest verdicts took 1,436 to **2,525** ms.

[The simulator](simulated-load.md#where-the-promises-stand) fails in the same ways.
