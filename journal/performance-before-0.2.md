# Performance

> Area: speed. Earlier builds' targets and runs.

Every target, with what was measured. Waits are in milliseconds, from the wallet's scheduled send to the event at the shop's read node;
[Benchmarking](../docs/testing.md#benchmarks) defines them and the load. Every run had 3 million accounts and its history [checked](../docs/testing.md#checking-a-history), and
every run is listed, separated by slashes. **Misses are in bold.** Each table names its commit; later commits changed how overload is
handled and how a node catches up, and not everything was measured again on them.

## On separate hosts

[Kestrel on separate hosts](hosts-before-0.2.md) has these runs in full, and how to repeat them.

| 40 virtual machines in five regions | commit | paid p99 | final p99 | |
|---|---|---|---|---|
| 25,000/s for 30 minutes, 4 cores each, 300 read nodes | 70f6c5b | 225 | 605 | 33 µs a payment, 527 MiB; none dropped; **26 sends** had to change lanes |
| 25,000/s, 3,964 read nodes | c52d295 | 228 | | 291 in the second of the proposer's death |
| 100,000/s, 8 cores each, 30 read nodes | 8b936ac | 272 | 640 | 346 at 125,000/s |
| 300,000/s offered | 8b936ac | | | 166,285/s final, the rest refused, none dropped |
| 240,000/s offered, 4 cores each | 48e75c9 | | | 90,290/s final, none dropped, slowest verdict 970 |
| the same, in an independent review on other machines | f90f54a | | | 76,627/s final, none dropped, slowest verdict 1,169 |
| 25,000/s before the first fault of three runs of that review | f90f54a | 222 / 219 / 220 | 598 / 596 / 601 | 20 read nodes |

![Wait against load](../docs/images/hosts-wait-against-load.svg)

![Wait while 19 of 40 validators die](../docs/images/hosts-nineteen-die.svg)

[Real networks](networks-before-0.2.md) has the runs with packet loss and thin links.

[How fast the index is](index-runs.md) has its lag, its queries and its webhooks with 45 million payments.

## On one machine

A 32-core virtual machine (AMD EPYC) that ran nothing else, though its speed varied from one sitting to the next. At 1ecafdc and 66591e1 each batch began with a run that is not counted,
because a fresh virtual machine is slow to touch its memory: those runs refused 6,399 of 100,000 purchases, and 142 of 37,500. At 48e75c9 the first run counts, and refused nothing.

    kestrel bench --validators 40 --readers 20 --accounts 3000000 --regions --rate 5000 --duration 30s

| with `--regions` | commit | paid p99 (under 300) | worst validator | final p99 (under 1,000) | refused | a validator: µs, MiB |
|---|---|---|---|---|---|---|
| 40 validators, 20 read nodes, 5,000/s, 20 s | 48e75c9 | 197 / 202 / 196 | 207 / 212 / 202 | 586 / 591 / 584 | 0 | 85, 255 |
| 4 validators, 5 read nodes, 25,000/s, 20 s | 48e75c9 | 202 / 205 / 204 | 207 / 212 / 211 | 591 / 594 / 591 | 0 | 51, 430 |
| 40 validators, 5,000/s, `--eth-share 0.2` | 66591e1 | 197 / 209 / 200 | 216 / 235 / 225 | 582 / 582 / 582 | 0 | 96, 274 |
| 40 validators, 40 read nodes, 2,500/s | 66591e1 | 188 / 189 / 190 | 201 / 200 / 198 | 575 / 577 / 577 | 0 | 114, 235 |
| 40 validators, 300 read nodes, 2,500/s | 66591e1 | 204 / 210 / 204 | **never / never** / 223 | 596 / 598 / 594 | **111 / 124** / 0 | 117, 237 |

None had a violation, and none dropped, revoked or left unanswered anything. The load began 6 to 9 s after the command. With 300 read nodes a
validator used 2.5% more CPU than with 40; the refusals were in the first three seconds, and one run of 10 s on a 32-core Xeon at 48d4ab2 had none, with a p99 of 195. A read node at 25,000/s used 0.11 of a core and
at most 249 MiB in these 30 s, and **up to 313 MiB** over 30 minutes on separate hosts, against an aim of 300. The stream takes 25 bytes a payment.
With 10,000 subscribed connections a read node added 15.8 / 14.2 / 17.2 ms at p99, against 20, and used 4.4 cores (`BenchmarkShops`, e6c5d7c, on a 32-core Xeon).

### Faults

Three runs each at 1bdd3c9, with `--regions`, on a 32-core AMD EPYC that ran nothing else. None had a violation.

| scenario | aim | measured |
|---|---|---|
| `old-backups` | finalizing resumes by itself after the cut heals | after 857 / 733 / 663 |
| `old-backups-rebooted` | the same | after 651 / 658 / 634 |
| `clock-jump` | nothing refused; silence at most 600; only rebooted validators drop anything | none; 269 / 210 / 334; 148 / 130 / 47, all accepted by those in the second before their reboot |
| `proposer-dies` | silence at most 600; nothing revoked; verdicts within 1,500 | 226 / 211 / 301; none; 760 / 747 / 783 |
| `bare-majority` | silence at most 1,000; paid p99 under 300 from 3 s after | 337 / 346 / 446; worst second 201 / 199 / 199 |
| `late-sub-blocks` | nothing dropped; paid p99 at most 400; final p99 under 1,000 | none; 312 / 308 / 319; 697 / 683 / 685 |
| `forgetful-disks` | a wiped validator votes within 15 s; finalizing within 5 s of the full restart | 1.5 / 1.6 / 1.8 s; 2.4 / 2.3 / 2.4 s |
| `revocation` | something is revoked, and everyone is told | 274 / 326 / 271 purchases, all announced |
| `reader-burst` | untouched read nodes silent at most 700 | **1,315 / 2,454 / 1,557** |

The host was withholding processors during those runs of `reader-burst`. Timed alternately on a quiet host, 1839109 was silent for 637 / 587 / 611, and 2e989bc for **788 / 1,145 / 841**.
But wiped read nodes now took 4.0 to 4.6 s to be current instead of 2.2 to 2.3 s, and the whole run used 14% more processor time.

In the two `old-backups` scenarios the chain halts for about 11 s by design: going on would undo final blocks. The checker [reports that wait as a known issue](../internal/lab/check/README.md#what-a-fault-excuses). In those runs 21 to 555 purchases of 175,000 ended as `unanswered`. In the run that we traced, [the load generator had never sent them](lost-purchases.md). It now does, and one run since left none.

These are the earlier figures, before sub-blocks had relays:

    kestrel bench --scenario scenarios/NAME.json --regions

Commit 96128e9 on a 32-core Xeon that others also used; f90f54a for the last run of `forgetful-disks` and of `revocation`, 515362a for `reader-burst`, and 66591e1 on the EPYC for the Ethereum run. No run had a violation or left anything unanswered.

| scenario | aim | measured |
|---|---|---|
| `proposer-dies` | silence at most 600; nothing revoked; verdicts within 1,500 | 170 / 194 / 191; none; 746 / 750 / 749 |
| `proposer-dies`, `--eth-share 0.2` | paid p99 under 300 | 196 / 205 / 204 |
| `bare-majority` | silence at most 1,000; paid p99 under 300 from 3 s after | 269 / 322 / 354; worst second 199 / 208 / 199 |
| `late-sub-blocks` | nothing dropped; paid p99 at most 400; final p99 under 1,000 | none; 249 / 249 / 249; 635 / 648 / 635 |
| `forgetful-disks` | nothing final lost; a wiped validator votes within 15 s; finalizing within 5 s of the full restart | none lost; 1.7 / 1.5 / 1.6 s; silent for 3.3 / 3.4 / 3.7 s, of which 1 s down |
| `revocation` | something is revoked, and everyone is told | 314 / 304 / 313 purchases, all announced |
| `reader-burst` | untouched read nodes silent at most 700 | 645 / 530 / 633; returning ones were current in 2.2 s at 66591e1 |

A killed validator takes with it what it had accepted and not yet sent, 2 to 5 purchases in `proposer-dies`; their wallets are told.
In `forgetful-disks` 6,133 / 8,919 / 12,605 purchases were refused, and verdicts waited for the restart. In `revocation` the slowest took 1,405 / **1,569** / 1,313.
After the full restart those that waited come all at once, which is more than this machine can carry, and the load does not try again as a wallet would.

### Changing the validators

    kestrel bench --scenario scenarios/new-keys.json --regions
    kestrel bench --scenario scenarios/replace-all.json --regions

Both ran at 8ec594a, with 40 validators on a 32-core AMD EPYC. It ran nothing else during `new-keys`, and was shared during `replace-all`. No run had a violation, or refused or revoked a purchase.

| scenario | longest silence (at most 600) | paid p99 | dropped | a client that knew only the chain id |
|---|---|---|---|---|
| `new-keys`: six new keys in two acts, and the proposer dies during the second; 5,000/s | 215 / 218 / 168 | 200 / 195 / 189 | 3 / 4 / 1 of 200,000, all accepted by the killed validator in its last 17 ms | proved a receipt of epoch 2 |
| `replace-all`: all forty are replaced in turn, in about 100 s; 2,500/s | 205 | 193 | 0 | proved a receipt of epoch 40, which has no key of the genesis |

**Cost to ordinary payments.** 27f406c is the last commit without acts, tokens and epochs, and 186105f the first with all three. They were timed alternately on the quiet machine, with no faults.

| | paid p99, before | after | a validator's µs, before | after |
|---|---|---|---|---|
| 40 validators, 5,000/s, 20 s | 195 / 189 / 191 | 194 / 196 / 188 | 94.3 / 91.8 / 89.3 | 95.3 / 95.8 / 92.2 |
| 4 validators, 25,000/s, 12 s | 202 / 203 / 201 | 202 / 201 / 201 | 46.7 / 48.2 / 45.5 | 48.5 / 45.8 / 45.5 |

The waits are the same, and so is the processor time at 25,000/s. With forty validators it was 1 to 4% higher in each pair. Other changes lie between the two commits, among them the proposer's
pulses to its peers, and we did not separate their costs. Forty validators at 25,000/s do not fit one machine, so that was not compared.

### Bursts and tills

These are three runs each on a 32-core AMD EPYC. The first two rows are of commit d88e5826, with 10 validators, 5 read nodes and 25,000 payments a second for 12 s. Nothing was refused or dropped.

    kestrel bench --validators 10 --readers 5 --accounts 3000000 --regions --rate 25000 --duration 12s --clients shipped --strict

| traffic | paid p99 | final p99 |
|---|---|---|
| the built-in mix | 214 / 217 / 213 | 596 / 601 / 596 |
| a trace with half in one lane, and a burst of 2,300 every 1.3 s | 229 / 217 / 222 | 603 / 593 / 591 |
| 1,000 sales a second by `AwaitRequest` at a four-core read node, beside one validator's 25,000 payments, with no distance | 127 / 125 / 127 | |

On 40 four-core hosts, bursty traffic [**misses the target**](../docs/known-issues.md#load).

### Four times capacity

40 validators and 5 read nodes with `--regions`, for 20 s. Both machines usually carry about 14,000/s. The aims: 90% of capacity still final, nothing accepted dropped, every verdict within 1,500, bounded memory.

| machine, commit | offered | final a second | dropped | slowest verdict | MiB | violations |
|---|---|---|---|---|---|---|
| Xeon, 467052d | 56,000 | 15,037 / 14,394 / 16,810 | 0 / 0 / 0 | 1,395 / **1,526** / 1,138 | 344 | 0 / 0 / 0 |
| Xeon, f90f54a, with only 10,000 accounts | 56,000 | 17,348 / 16,422 / 16,583 | 0 / 0 / 0 | 1,187 / 1,110 / 1,045 | 177 | 0 / 0 / 0 |
| Xeon, 40a415f | 88,000 | 22,206 / 21,985 / 18,877 | 0 / 0 / 0 | 1,014 / 1,014 / 1,144 | 366 | 0 / 0 / 0 |
| Xeon, 280feee | 56,000 | 23,921 / 24,970 / 24,645 | 0 / 0 / 0 | 1,247 / 1,131 / 1,090 | 395 | 0 / 0 / 0 |
| Xeon, 515362a | 56,000 | 18,270 / 18,305 / 18,842 | 0 / 0 / 0 | 1,204 / 1,257 / 1,095 | 346 | 0 / 0 / 0 |
| EPYC, 27006b5 | 56,000 | **12,464** / 13,676 / 13,195 | 0 / 0 / 0 | 1,221 / 1,299 / 1,275 | 327 | 0 / 0 / 0 |
| EPYC, 27006b5, another sitting | 56,000 | **11,233** / 13,472 / **12,106** / 13,788 | none | **1,759** / 1,098 / 1,174 / 1,042 | 321 | none |
| EPYC, 8575027 | 56,000 | **11,220 / 11,158 / 11,524** | 0 / 0 / 0 | **1,889 / 2,244 / 2,147** | 325 | 0 / 0 / 0 |
| EPYC, 48e75c9 | 56,000 | 12,635 / **10,865 / 12,061** | 0 / 0 / 0 | **1,826 / 2,028 / 1,944** | 318 | 0 / 0 / 0 |
| EPYC, 515362a | 52,000 | **12,330** / 14,543 / 14,393 | 0 / 0 / **407** | 1,297 / 1,025 / 1,128 | 332 | 0 / 0 / **413** |

In the sitting of 40a415f and 280feee the Xeon was much faster than usual, at 29 µs a payment, so it was offered more. Its capacity without refusals was not measured then;
against the 24,000 of 280feee, the last run of 40a415f is **under 90%**.

The cause of those drops [was fixed](capacity.md) in bc8c1bf. On the EPYC the late verdicts were those of the flood's first 200 ms, before the gates had closed. Since 27006b5 they close
sooner; [the journal](capacity.md#the-first-200-ms-of-a-flood) has the runs that alternated with these. It still misses at times: the load, its refusals and the chain all compete for the same
processors, and the host withheld 31 processor-seconds from the run of 1,759. On separate hosts the slowest verdict took 970.

Four validators on one machine are limited by the load itself beyond 100,000/s. While the gate was being written, 130,000/s on the Xeon dropped nothing but had verdicts of up to **2.4 s**,
and 300,000/s of up to **7.1 s**, when the load was 3.7 s late with its own sends.

**After a halt** the wallets that waited all return at once, and for one or two seconds many are refused as overloaded. [An independent review](earlier-audits.md) has the figures.

## Beside CometBFT

CometBFT v0.40.1 with a small payments application, tuned, on the same machine in the same sitting, with no added delay. The figure is the highest
rate tried at which three runs of 20 s had a final p99 of at most 1 s, and for Kestrel no violation.

| validators | machine, commit | Kestrel | paid p99 | final p99 | CometBFT | its p99 |
|---|---|---|---|---|---|---|
| 40 | 32-core Xeon, e6c5d7c | 14,000/s | 297 / 258 / 252 | 623 / 577 / 584 | under 7,000/s | at 7,000: 1,038 / 990 / 1,097 |
| 40 | 32-core EPYC, 27006b5 | 14,000/s | 372 / 356 / 375 / 319 / 401 / 328 | 672 / 661 / 648 / 625 / 677 / 638 | 6,000/s | 973 / 933 / 958; at 7,000: 1,155 / 1,102 / 1,223 |
| 40 | 32-core EPYC, 550ac83 | **12,000/s** | 266 / 262 / 292 | 594 / 589 / 598 | 6,000/s | 844 / 924 / 902 |
| 4 | 32-core EPYC, 550ac83 | 100,000/s | 522 / 408 / 608 | 782 / 713 / 918 | 90,000/s | 757 / 689 / 517 |

So it is twice CometBFT's rate on both machines, but on the EPYC 14,000/s is at the margin: the six runs of 27006b5 refused **925 / 574** / 0 / 0 / **32** / 0 of 280,000, and no higher rate was tried in that sitting.
Four runs of 126af9b in another sitting refused 1,089 / 0 / 0 / **64,173**, the last while the host was withholding processors. Signatures are half of a validator's 45 to 50 µs; [the journal](one-machine.md) has the rest.
Kestrel alone was run again later. At 14,000/s on the EPYC, 48e75c9 refused nothing, with a paid p99 of 298 / **373 / 372**; in another sitting 8575027 [did worse](#against-the-first-working-version).
At 100,000/s with four validators 48e75c9 had a final p99 of 711 / 885 / 844, but refused 0 / **2,899 / 4,051** of 2 million.

    kestrel bench --validators 40 --readers 5 --accounts 3000000 --rate 14000 --duration 20s

**The two do different work.** At these commits both checked every signature on every validator, and both sync before they vote. Kestrel also takes payments as JSON-RPC instead of
from a raw socket, keeps Merkle roots of receipts and state, indexes every purchase, and is timed at a separate read node that executes everything again, under a mix with hot
lanes, overdrafts and resends. CometBFT's application keeps balances in memory under a chained hash, and is timed at the validator that took the payment.
With 4 validators, CometBFT used less CPU for each payment: 38 µs a validator against 42. With 40 it used 89 against 50.

## Against the first working version

`first-working` (4fdb37c) and 8575027, timed alternately on the EPYC, with 40 validators. The first has none of the web page, SDK, Ethereum or operator's features.
Its first run was also the machine's first.

| load | | `first-working` | 8575027 |
|---|---|---|---|
| 5,000/s with `--regions` for 15 s | paid p99 | never / 222 / 239 | 191 / 191 / 196 |
| | refused | 2,256 / 0 / 0 | 0 / 0 / 0 |
| | µs a payment | 108 / 109 / 111 | 85 / 86 / 92 |
| 14,000/s for 20 s | paid p99 | never / never / never | **424 / 488 / never** |
| | refused | 38,216 / 12,353 / 36,625 | **271 / 1,283 / 5,797** |
| | violations | 338 / 48 / 1,083 | 0 / 0 / **103** |
| | µs a payment | 54.4 / 51.0 / 56.4 | 48.3 / 49.4 / 51.9 |

That machine could not quite carry 14,000/s. Nothing was dropped; which rule the 103 broke was not kept. Seven runs of 105c537 at 14,000 to 18,000/s went looking, and one, at 15,000/s, had **114 violations**, all of promise 9:
sends were refused as cut off although no fault had been injected. Nothing was lost or wrongly answered, and wallets go to another lane. [It is not cured](capacity.md#the-first-200-ms-of-a-flood). At 12,000/s, in an earlier sitting, 550ac83 had a paid p99 of 282 / 245 / 242
against 314 / never / 313.

Ethereum transfers did not slow the native path. At 5,000/s with `--regions`, alternately, the commit before them (cb3a78b) took 97.8 / 96.7 / 96.2 µs a payment
with a paid p99 of 249 / 248 / 244, and the one that added them (7f5cac1) 98.2 / 96.9 / 96.5 µs with 254 / 236 / 219.

## Reports

`kestrel bench --html run.html` writes a run as one page, with its plots. `kestrel report --html all.html --svg DIR FILE...` does the same
for saved `--json` lines, such as those in [results/hosts](results/hosts), and adds wait against load.
