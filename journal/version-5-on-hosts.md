# Version 5 on separate hosts

> Area: speed. Version 5 on 65 disturbed hosts: what made purchases late, and what was mended.

## The questions

Forty validators of eight cores need ten times the cores of one machine, and on one machine they carry a fifth of 100,000 payments a second. So only hosts can answer these:

- With two parents, executing ahead and clients at two nodes, does the retail mix at 100,000 a second keep 230 ms? Does it keep 300 while a third of the nodes stall, and with cards alone?
- Which step is late first on the way to 400,000 a second, and with half of the traffic in one lane?
- Do the runs pass `--strict`? Most earlier ones on hosts did not.

The smallest set that answers them has a host for each of 40 validators, two read nodes at each of the five sites with clients, and three hosts of load at each of those.

## The first sitting, at 43d903e4

65 virtual machines of eight EPYC cores with IFMA, on `maps/north-america.json` with real delays and 9,000-byte packets. The network is a tunnel on the hosts' own cores. Each figure is one run, with 3 million accounts.

    kestrel hosts plan RUN --hosts hosts.txt --scenario scenarios/hosts/NAME.json --map maps/north-america.json --distances real --network-faults real --patience 12s

**The hosts were badly disturbed.** In `retail`, the median host lost 10% of its time, 14 lost over a quarter, and the worst 57%. In the later runs more did. The loss came and went with our own load, so some hosts probably shared processors with each other.
One host of load got fresh memory at about 2 MB a second. No host was replaced.

| waits for 'paid' in ms | median | p99 | sends refused | check |
|---|---|---|---|---|
| `retail`, 01de7036 | 231 | 821 | 10,164 | not run |
| `retail` | 159 | 702 | 14,262 | could not be run |
| `stalls`, on top of the hosts' own | 170 | 1,878 | 24,287 | failed `--strict` on those, and on one send without a reply |
| `ramp-to-400000`, at 100,000; 200,000; 300,000 | | 236; 506; 3,314 | 6.7 million | failed on 46,536 `cut_off` |
| the same at 400,000 | | 297,000 a second became final | | |
| `cards`, without the slowest host of load | 360 | never | 661,000 | not run |

The two checks found no wrong answer, and no lost or repeated payment. A validator used 26.1 µs a retail payment (01de7036: 23.2), 13.0 a plain one and 33.4 with cards. A read node used 14.4 (10.6).
`busy-lane` and `retail-ramp` were not run: the slowest host never became ready for `cards`, and we ended the sitting.

**What it showed.**

- The slowest 1% was one mean over several causes. So the report now blames each late purchase on a step and a node, and gives each host of load its own p99.
- About half of the late purchases lost their time after the read node had shown them. The load's shops split the payees into shares, and the share with the fee account got four fifths of the chain as one stream of JSON. On a slow host that fell seconds behind, with a sixth of its site's shops behind it.
  No real shop follows that account, so the load's shops now leave it out. 01de7036's load cannot, which favours version 5 in any later comparison of the retail mix.
- One validator began to stall during its own turn, and made 1% of `retail` late.
- Validators on the slowest hosts refused as `cut_off`, far within capacity. With cards the chain collapsed while the healthy validators were under half busy. We blamed the slow hosts, and 35,760 dropped sends on the chain. [Both were wrong](stolen-hosts.md).
- The copy of the chain ran into the nodes' own rate limit, so `retail` could not be checked. It now waits.

**A wrong guess.** The first partial block of a block was the late one in 26 of 28 late beats of the ramp, and we suspected the handover. Up to 300,000 a second it left 4 to 10 ms late at the median, against 2 to 8 for the others. Only beyond the capacity was that 57.

## The second sitting's questions

Since the first, lanes stay open while their validator trails, sub-blocks are cut by their bytes, merges run beside execution, and a busy lane sends three copies. Do those end the refusals and the collapse with cards, and where is the capacity now?
And do 4,000 sliced nodes keep their promises when the proposer dies? They did not fit one machine, and need 20 more hosts for that one run.

## The second sitting, at 2f23812a

New machines of the same kind, as disturbed: the median host lost 10 to 15% of its time, 13 to 17 lost over a quarter, and the worst 58 to 67%. No host was replaced. [results/hosts](results/hosts) has the reports, whose names end in that commit.
The seeds were 32001 to 32007. `retail` had `--tills 1000 --tap-percent 1`, and `stalls` the taps.

| p99 of 'paid' in ms | first sitting | second | 01de7036, first and second |
|---|---|---|---|
| `retail` | 702 | 266 (median 150) | 821, 488 (median 202) |
| `stalls` | 1,878 | 450 | |
| `cards` | never | 472 | |
| plain at 200,000; 300,000; 400,000 | 506; 3,314; 297,000 final | 237; 309; 492, all final | |

**This does not divide the gain.** The hosts differed, which alone took 01de7036 from 821 to 488. And the load's shops no longer take the fee account's stream, which was half of the first sitting's late purchases. The plain ramp has no fees, so its gain is the chain's or the hosts'.

| run | check |
|---|---|
| `ramp-to-400000` | no violation in 12.5 million purchases |
| `retail`, `cards`, with `--strict` | failed: 1,097 and 904 valid sends refused |
| `stalls`, with `--strict` | failed: 7,112 refused, of which 5,992 as `overloaded` by three validators that stalled |
| `retail-ramp` | failed: 4,148 refused, 30 repeats answered `behind`, one drop, one verdict after 1,552 ms, and 82 `key_unknown` |
| `sliced` | failed: 1,108 refused, and 75 repeats answered `behind` by a validator that was still catching up |
| `busy-lane` | not checked |

- The refusals that we read were nearly all `behind`, from two or three validators that lost over half of their time. Their lanes now stay open while they trail, but the mix uses a key 1.5 to 4 s after adding it, and they had not executed that yet.
- The 82 `key_unknown` came at 200,000 a second. The load uses a key on schedule even if its authorization is still waiting, which probably explains them. We did not confirm that.
- In `busy-lane` one host of load lost 59% of its time and sent 3.2 s late, at 300,000 a second. The other four sites had a p99 of 252 to 314 over the whole run. So the row is neither met nor refuted.
- At 400,000 the slowest 1% lost most between the read node and the shop, on hosts of load. The beats kept time.

### 4,000 sliced nodes

Twenty more hosts ran 200 each, under 20 read nodes that shared ten hosts. The check read 56 million events, and found no gap and no silent rollback. A node took 0.030 cores, 62 MiB and 0.49 Mbit/s, with only 15 receipts a second.

The waits miss by far. Before any fault the p99 of all shops was 347. The three deaths of the proposer had worst seconds of 1,295, 1,588 and 1,893, and a parent's death 2,331. At the sliced nodes alone the worst second was 4,619.
Late purchases lost most at the full read nodes and after them. Each of those fed 400 children on half a host, and six of the 20 hosts of sliced nodes lost 30 to 54% of their time. [The trace](feeding-sliced-nodes.md) found that the lab gave each parent only two processors.
A killed validator was ready again after 5.8 to 11.8 s, and the read node after 18, since they replay the retail mix.

## On one machine

01de7036 and c7d84016 ran in turn on 32 EPYC cores without IFMA, each with its own load. The plain mix has no fee account, so their traffic is alike.

    kestrel bench --validators 5 --readers 5 --regions --accounts 1000000 --rate 100000 --duration 15s \
        --bursts 2500/1s --busy-shop 0.3 --clients shipped --seed 40417

| | 01de7036 | c7d84016 |
|---|---|---|
| median | 156 / 148 / 190 | 134 / 136 / 126 |
| p99 | 273 / 301 / 533 | 236 / 246 / 215 |
| a validator's µs a payment | 30.9 / 30.3 / 31.8 | 30.2 / 30.7 / 29.2 |
| a read node's | 3.9 / 3.7 / 4.3 | 5.2 / 5.3 / 4.9 |
| seconds for which the cores waited for their host | 19 / 5 / 23 | 3 / 1 / 5 |

Nothing was refused, and no promise broken. The last row favours the new commit, above all in the third pair.

## What was open at commit 55fcbc4c

A validator's host is too slow for the load, so that it trails the chain. It refuses keys that were added in the last seconds as `behind`: about 300 sends in a million on disturbed hosts. A busy lane that stalls refuses bursts as `overloaded`. Clients send them through another lane. [The first is cured, and most of the second](refusals-on-slow-hosts.md).

4,000 sliced nodes follow 100,000 payments a second, and the proposer or a parent dies. Their shops wait for up to 4.7 s. Shown by `hosts/sliced.json`.
