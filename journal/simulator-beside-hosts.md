# A script for separate hosts, and the simulator beside them

> Area: testing. A script for separate hosts that needs no coordinator, and why the simulator was more hopeful than they in six events.

**The problem.** Every run on hosts had been put together by hand. Most recorded no history, and none could be repeated from the repository.
So when the simulator passed a change that made a failure ten times slower on hosts, there was no routine way to hold one against the other.

## The script

**No coordinator.** The obvious design has one program that starts the nodes and sends out each fault. It needs a channel to every host during the run, on the very network that the run
is cutting, and some places that lend hosts allow no such channel. So each host gets the plan and a start time, and plays its part alone. The price is that nobody can end a run early, and that `rekey`, `replace` and `followers` are refused.

**Who is the proposer?** In `bench` a fault takes the next partial block 3 that anyone shows. If each host did that, a host that missed the dying proposer's last header would take its successor's, and kill a second validator.
So the hosts name the partial block in advance, by the slot in which it is due. The merge fails a run in which they did not all see the same one.

**Faults of the network.** We first meant each host to apply them with `tc`. The kernels at hand have no `netem`, and no host alone can limit a link that a region shares. So they come either from the project's
emulation, or from whoever runs the network, who must then say when each one truly happened. That was needed at once: in the first run they came 3.3 s later than planned.
Emulated `throttle` and `squeeze` are refused, since each host would fill its own copy of the queue.

**The final chain** is copied on a validator's own host. It was 1.1 GB for four minutes, and fetching it across the network would keep every host waiting.

## Six events

[The run](hosts-before-0.2.md#six-events-in-one-run) was at acc1aac, and [the table](#the-two-side-by-side) has the simulator at 2134624. Each experiment below ran seeds 1 to 3, unless it says otherwise.
Figures are the worst second's p99 of 'paid', in ms. The hosts ran once, so every cause below rests on two samples.

### A killed proposer: the model was wrong

The hosts gave 347 and 309, and the simulator 215 / 199 / 201. On hosts the successor, a neighbour, took over 133 and 131 ms after the signal. A frozen proposer's took 213 and 179, so the closed connections bought little.
Linux frees a process's memory before it closes its sockets. On the development machine, a process with 10 MiB closed its socket 4 ms after SIGKILL, and one with 450 MiB after 82 to 88 ms. The killed validators held 406 and 414 MiB.

With the simulator's connections closing 85 ms after the kill, which 2134624 lacks, it gives **304 / 239 / 241**, and silences of 281 / 205 / 207 against the hosts' 267 and 237.
This bears on the aim of 300 ms: that time grows with a validator's memory, and no change to the protocol can win it back.

### Thin links: the two runs differed

With links of 20 Mbit/s, the hosts lost 46,467 and 34,896 purchases, and the simulator half as many. But the hosts' links were not limited all at once, and stayed thin for up to 11.2 and 10.9 s instead of 10.
A purchase expires after 10 s, so each further second loses about 20,000. With 11 s, seed 1 loses 38,795. Refusals and the recovery agreed from the start.

### Nineteen cut off: reproduced, but not isolated

The hosts gave 2,597 and 1,901, and the simulator about 950. Both cuts on hosts happened to take the proposer just after it had closed a block, so we first suspected that. It is not the cause.

| the simulator, with the proposer and the next 18 cut off after partial block 5 | worst second | longest silence | purchases sent twice, in thousands |
|---|---|---|---|
| as it is | 931 / 816 / 935 | 563 / 362 / 532 | 12 / 11 / 11 |
| TCP's window shrinks while a connection is idle, as in Linux | 963 / 931 / 1,017 | 523 / 355 / 561 | 11 / 12 / 11 |
| each host also stalls for 20 to 120 ms, about every 11 s | 1,200 / 1,083 / 1,076 | 507 / 669 / 584 | 15 / 13 / 14 |
| the cut reaches each host at another moment within 300 ms | 1,272 / 1,206 / 1,155 | 623 / 801 / 720 | 17 / 17 / 20 |
| all three | 2,895 / 1,517 / 1,588 | 706 / 782 / 899 | 33 / 26 / 28 |
| hosts | 2,597 / 1,901 | 1,301 / 1,663 | 34 / 35 |

No one change does much, and together they reach the hosts' waits. With 21 of 40 left, every lock needs every one of them, so any one slow link or host holds up the chain. Once the halt outlasts the clients' timeouts, they add load and move.
The histories show those steps. After the last partial block before each cut:

| ms until | first cut | second | simulator as it is, seed 1 |
|---|---|---|---|
| a successor takes over | 430 | 680 | 200 |
| its first partial block is shown (in the simulator, proposed) | 550 | 880 | 250 |
| one of its partial blocks is locked | 1,410 | 1,040 | 390 |

Meanwhile read nodes changed their upstream up to three times. Shops fell further behind still: in the first cut, those of region 0 were shown one partial block up to 1.7 s after that region's read nodes had it.

We did not keep these changes. The stalls and the 300 ms are guesses: calm seconds on hosts vary about as much as with those stalls, and applying a cut took 400 ms, but we measured neither directly.
And the match is not complete. That simulator refuses 12,000 to 60,000 sends as `overloaded`, where the hosts refused 0 and 4,552, and its read nodes are still silent for only half as long.

### A region vanishes: half explained

The hosts gave 533 and 705, and the simulator 238 / 453 / 228. In the second run on hosts, and in seed 2, there was also a failover. The simulator's fault also comes on a whole second, which divides the delayed purchases between two seconds.
In the middle of a second it gives 299 and 274 without a failover, and 431 with one. So like for like, the hosts are still 1.6 to 2 times as slow, and the three changes above do not close that (293, 271 and 487).
In the second run the read nodes that we looked at had each partial block on time, and wallets hedged after 120 to 320 ms. We did not keep this part of the busiest region's history, and do not know where the slowest 1% waited.

### A frozen proposer: one run of two

The simulator gave 373 / 363 / 287, and the hosts 677 and 357. The silences were alike: 279 to 434, against 439 and 318. In the slow run, the successor's first partial block reached the frozen validator's own region last.
Its read nodes had it 110 to 150 ms after the others, and its shops at least 350 ms after. That delay is the size of the difference, but we did not find why the shops were so late.

**A wrong guess.** We blamed the idle TCP window for most of all this, before trying it. It is worth about a tenth.

## The two side by side

This is the p99 wait for 'paid' in the worst second, in ms, with 40 validators in five regions at 25,000 a second.
The hosts [ran each event twice](hosts-before-0.2.md#six-events-in-one-run), at commit acc1aac. The simulator ran seeds 1 to 3, at 2134624.

| event | file in `scenarios/peak` | simulator | hosts | why they differ by more than half |
|---|---|---|---|---|
| none | `no-fault` | 199 / 199 / 199, with a median wait of 113 | 213 in the median second, and 346 at worst, with a median wait of 129 | |
| the proposer is killed | `proposer-killed` | 215 / 199 / 201 | 347 / 309 | A real process closes its sockets about 85 ms after the kill. The simulator now models that, which at 2134624 gave 304 / 239 / 241. |
| the proposer freezes | `proposer-freezes` | 373 / 363 / 287 | 677 / 357 | In one run, the frozen validator's region heard of its successor late. |
| a region's validators vanish | `region-vanishes` | 238 / 453 / 228 | 533 / 705 | In part, where in the second the fault falls. The rest is not known. |
| 13 validators become 80 ms slower | `13-slower` | 1,267 / 532 / 371 | 948 / 478 | |
| 19 validators are cut off | `19-return` | 949 / 843 / 1,024 | 2,597 / 1,901 | Probably hosts that stall, a cut that is not instant, and idle TCP connections. With guesses at all three, the simulator gives 2,895 / 1,517 / 1,588. |
| they return, after 6 s in the simulator and 20 s on hosts | `19-return` | 220 / 207 / 207 | 289 / 258 | |
| every link shrinks to 20 Mbit/s for 10 s: purchases never paid, in thousands | `../links-shrink-10s` | 19 / 19 / 17 | 46 / 35 | The hosts' links stayed thin for about 11 s. With that, seed 1 gives 39. |
| the same: sends refused as `overloaded`, in millions | | 1.17 / 1.21 / 1.16 | 2.3 in the two together | |
| the same: payments carried in a second | `links-shrink` | about 8,000 | about 6,000 | |
| the same: seconds from the links' return until the p99 is under 300 | `../links-shrink-10s` | 4 / 4 / 4 | 4.5 / 3.7 | |
