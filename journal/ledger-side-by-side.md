# The ledger on all cores, with only the money in order

> Area: speed. Look-ups, trials of payments and the state root run on all cores. Only the money moves in order.

## The problem

At 250,000 payments a second, execution was 24 of the 29 ms that a partial block took, and lies three times on the way to 'paid'. The merge kept it
waiting for up to 94 ms at a time. The merge and the root shared one goroutine: a review measured 5.9 µs for them at 100 million accounts, a wall at 170,000 a second.

    go test ./internal/state/ledger -run '^$' -bench 'Target/^100M' -benchtime 1x

Payers are drawn evenly, which is the worst for the root, and shops unevenly. Five to nine layers lie above the base. The review's benchmark had at most four, and so understated the cost of executing.

## The result

In ns a payment, elapsed, with processor time in brackets. Eight quiet cores without AVX-512, three runs of each in turn, and one of the last two rows.

| accounts | | finding | executing | merging | root | bytes allocated |
|---|---|---|---|---|---|---|
| 3 million | c17d0f70 | 301–345 | 693–716 | 189–303 | 1,053–1,187 | 607 |
| | 55d6b4ad | 194–228 | **183–246** (394–485) | 144–153 | 456–488 (911–965) | 60–64 |
| 100 million | c17d0f70 | 441–552 | 766–1,038 | 317–529 | 3,048–3,300 | 607 |
| | 55d6b4ad | 311–339 | **194–197** (522–536) | 197–210 | **808–941** (2,810–2,879) | 66–70 |
| 300 million | 55d6b4ad | 398 | 199 (597) | 274 | 1,008 (3,607) | 71 |
| 3 million, every payment a till's request | 55d6b4ad | 232 | 748 (1,976) | 1,090 | 527 (1,101) | 158 |

At 300 million accounts, the merge and the root now take 160 ms of each 500.

## Each change alone

Four cores of a busy machine with AVX-512, one run each, at 100 million accounts. Runs differ by a fifth or more.

| change | stage | before | after |
|---|---|---|---|
| vector hashing | root | 4,287 | 2,695 |
| records and flags, before any tuning | executing | 1,564 | **1,759** |
| duplicates and balances are looked up side by side, a layer at a time, through a Bloom filter; layers reuse memory | executing | 1,759 | 395 (741) |
| the merge reads ahead, in short steps, and reuses buckets | merging | 796 | 480 |
| several sections are hashed level by level together, in jobs | root | 2,985 | 825 (1,802) |
| each account is found once, without branching on what is fetched (3 million accounts) | finding | 611 | 250 |

The last showed no gain at 100 million on that machine (618 and 655), but did on the quiet one.

**Other kinds** took 1.5 µs serially even in a small ledger, and a till's sale is one. They are now tried side by side, each as if it came first. In its turn a trial is applied if no record
that it read has changed, and no balance that it spends from has fallen. Credits are added, so a fee account in every payment spoils no trial.
A busy payer's payments execute twice, the second time serially. Removing any one of those conditions fails a test.

## The roofline

Estimates, from the review's 258 ns a page and 53 a branch with vectors, or 640 and 181 without.

| at 100 million accounts | work for a payment | limit | measured |
|---|---|---|---|
| finding | 4 cache misses, at about 40 ns when they overlap | 160 | 320 |
| previews | 4 misses, and 25 probes of filters in the shared cache | 260 | 440 |
| moving the money, serial | 3 cells and 48 bytes | 40 | 90 |
| merging | 3 misses | 120 | 200 |
| root, without vectors | 1.4 pages with 5 branches each | 2,200 | 2,800 |
| root, with them | the same, and 20 cache lines | 1,100 | 1,800–2,500 |

So the ledger takes 1.7 µs at 3 million accounts, as planned, but **3.9 at 100 million**. Only a smaller page could cut that much, and the previous release's proofs fix the page.

## Tried or weighed, and left out

- **One flat array of the head's balances, with a log to undo it.** The review's model moved money in 130 to 160 ns. Previews reach 90 without its 1.2 GB, and undoing stays dropping a layer.
- **Huge pages for the heap** gained 10 to 20% in finding and executing at 3 million accounts, and nothing in the root. One step of the merge took 100 ms.
- **Sizing a new bucket like the last** left steps of 33 ms. Reusing its memory mostly cured that. One step of about 20 ms is still seen in some runs, and was not traced.
- **A sifting loop without branches** gained 5% at most: the filters miss the cache.
