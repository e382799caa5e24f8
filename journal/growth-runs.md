# Many accounts, and a long history

> Area: speed. The first runs with 300 million accounts; an archive that joins; verifying.

A payment should cost the same at 300 million accounts as at 3 million, and a node should be as healthy after months as on its first day.
This page says how far that has been measured. [State](../internal/state/README.md) describes the mechanisms, and the [runbook](../docs/operating.md) the settings. Waits are in milliseconds. **Misses are in bold.**

## Accounts

    kestrel bench --scenario scenarios/country.json --spans 3s-15s,15s-35s,35s-69s,72s-94s,97s-130s,130s-160s,160s-194s

That is three validators and two read nodes with 300 million accounts, at 100,000 payments a second. It takes ten minutes and 100 GiB.
Each column is one run on a quiet 32-core virtual machine without AVX-512, which the nodes shared with the load. There were no distances. No history had a violation, but both large runs **failed** for their slow restart.

| | aim | 3 million accounts | 300 million | with a storm, and 12,000 openings a second |
|---|---|---|---|---|
| paid p99 in the usual mix | within 10% | 209 | 179 to 193 | **246** |
| before and during a storm of 3.5 million cold accounts | no pause | | | 184 and 252; longest silence 223 |
| a validator's peak memory | 20 GiB | 1.4 | 14.8 | 15.5 |
| its µs for each payment, and a read node's | | 38, 3.0 | 43, 3.3 | 43, 4.8 |
| a killed validator is current and votes | 15 s | | **18.5** | **18.0** |
| one that has lost its disk does | 180 s | | 92 | 97 |
| paid p99 meanwhile, by half minutes | unchanged | | **201 to 229** | **258 to 315, and 114,961 purchases were refused** |
| a killed read node is current | | | | 30 s, mostly after the load had ended |

The scenario is the last column, whose host was the noisier. [A later run](a-countrys-accounts.md#what-went-wrong) of it passed. The others are from an earlier build. The refusals were `rate_limited`, which the load's plain wallets do not retry.
While a validator is away, its wallets still try it first, and the other two carry its third of the load.

A snapshot is 7.8 GB, so it needs a link of 1 Gbit/s to come in a minute. A validator's checkpoints write about 10 MB a second, and each takes 15 s in the background.
A restart reads the same 7.8 GB, which here came from the kernel's cache.

## Hours

    DURATION=3600 RATE=100000 RESTART_EVERY=0 RETAIN=2m RETAIN_BODIES=1m READERS=3 LATER=6000000 scripts/soak results

This records waits, processor time, memory and files for each minute. The hour was [run on separate hosts](an-hour.md). In ten minutes at 35,000 a second, with two validators and
10 million accounts, all four were flat from the third minute on. The journal has [two hours of an earlier build](growth-before-0.2.md#two-hours).

## Archives

An archive joined three validators that kept signed payments for three minutes, 70 s into a load of 25,000 payments a second. The machine was busy.
It followed the chain within a second, had the 140 earlier blocks after 36 s, and kept up from then on. Meanwhile 'paid' had a p99 of 206, and nothing was refused. In the minute before it joined, 57,000 purchases were.
Its folder then verified from the genesis, although the validators had dropped the first payments' signatures.

## Verifying

`kestrel verify --data` on a chain of 1.9 million payments and 3 million accounts, on a quiet 32-core machine, once each:

| cores | 2 | 8 | 16 | 32 |
|---|---|---|---|---|
| seconds, with loading the genesis and opening the folder | 23.2 | 7.6 | 5.0 | 4.8 |

Payments must execute in order, which takes about a microsecond for each, so more than about 16 cores do not help one range. Ranges are independent, and can run side by side.
Over the API of a running node, on a busy machine, it checked about 165,000 payments a second.
