# What the fixes since 0.2.0 cost

> Area: speed. Bursts and a failover, timed against 0.2.0.

**Problem.** An earlier change to admission made bursts ten times slower, unseen. Several of these fixes lie on a payment's path:

- a sync of `record-dir` for each block, on the way to `sealed`, and an unsynced write for each lock;
- a look-up in memory for each send that is shed;
- a hash for each payment by an added key;
- one more pass over the receipts that a read node decodes;
- at a private node, one more check of each stranger's signature.

**Method.** `kestrel bench` on 32 cores of an AMD EPYC, with 326af735 and fb9eef5f in turn. The first two rows have `--validators 4 --regions --rate 25000`. Times are p99 in ms, one for each run.

| traffic | measure | 326af735 | fb9eef5f |
|---|---|---|---|
| `--duration 7s --bursts 2500/1s` | paid | 202, 187, 203 | 225, 188, 225 |
| `--duration 10s --bursts 2500/970ms` | paid | 206, 192, 195, 203, 199, 202 | 205, 211, 198, 202, 200, 205 |
| the same | a validator's µs for a payment | 37.9 to 42.2 | 36.3 to 41.3 |
| `--scenario scenarios/proposer-dies.json --regions` | paid | 202, 191, 195 | 194, 192, 191 |
| the same | final | 589, 579, 584 | 582, 579, 579 |

No run had a violation.

The first row looked like a cost of 20 ms. Bursts that are exactly a second apart meet the partial blocks at one phase for a whole run, and 326af735 itself has given 225 that way. The second row lets the phase drift. Its medians are 200.5 and 203.5, well within each other's range.

**Version 4 and the clients' stricter checks** were timed in the same way, with the second row's traffic. No run had a violation.

| added flags | measure | 326af735 | later commit | its figures |
|---|---|---|---|---|
| `--mix retail`, which has added keys | paid | 235, 231, 233, 227, 273 | 38e7467a | 220, 222, 217, 224, 234 |
| the same | a validator's µs for a payment | 39.7 to 44.2 | 38e7467a | 39.2 to 43.9 |
| `--clients shipped --go-client-percent 10` | paid | 199, 201, 601, 198, 221 | 42555044 | 217, 199, 204, 202, 219 |
| none | paid | 222, 194, 209 | 64c66e6e | 200, 195, 185 |
| a validator is paused for 6 s | paid, after it has returned | 185, 188, 189 | 64c66e6e | 190, 188, 185 |
| `--clients shipped --go-client-percent 10` | paid | 211, 199, 194 | 087d9270 | 199, 210, 213 |
| none | paid | 198, 195, 198 | cf1f093f | 185, 186, 198 |
| `--mix retail` | paid | 240, 216, 223 | cf1f093f | 226, 223, 229 |
| `--rate 80000 --duration 8s --bursts 15000/970ms` | paid | 336, 334, 350 | cf1f093f | 334, 284, 339 |
| `--clients shipped --go-client-percent 10` | paid | 218, 186, 212 | c0cc41ff | 202, 200, 210 |
| none | the slowest lane's paid | 209, 208, 202 | 1263e31a | 206, 198, 211 |
| `--mix retail --clients shipped --go-client-percent 10` | the slowest lane's paid | 242, 247, 237 | 1263e31a | 231, 229, 225 |
| the same | paid | 224, 227, 223 | 8ffe46f9 | 237, 250, 243 |
| none | paid | 198, 193, 207 | 8ffe46f9 | 188, 195, 197 |

In the run that gave 601, the virtual machine waited 37 s for its host's processors, against about 1 s or less in the others.

The last two retail rows disagree: 13 ms faster in one, and 19 ms slower in the other. That was not traced.

**Links** now fetch a final block first. `kestrel bench` does not pay them through the Go client, so 60 bursts of ten new clients each connected and paid one, on a devnet with `--regions`. The p99 was 212, 210 and 207 for b7504f1c, against 206, 205 and 207. The whole machine used 15% more processor time.

**An overload.** cf1f093f has the cures for drops in the mempool and the proposer. With `--rate 400000 --duration 8s` and no bursts, neither commit dropped a payment. The median wait was 4.8 to 5.7 s for 326af735, and 4.8 to 5.4 s for cf1f093f. Both refused a few sends needlessly, which fails a run: 38, 10 and 31, against 21, 0 and 24.

**Forty validators with `--strict`,** in `proposer-dies.json`. One of the first six runs of 64c66e6e had 100 violations, and a filter on its output lost their text. That machine had waited 316 s for its host's processors. To learn what a starved run reports, each commit ran six times on 32 cores and six times on 12.

| cores | 326af735 | 64c66e6e |
|---|---|---|
| 32 | none failed; paid in 189 to 194 | none failed; paid in 188 to 194 |
| 12 | all failed | all failed |

Both commits' starved runs had the same four kinds: needless refusals, dropped payments, late verdicts, and repeats that did not get their receipts. None of 64c66e6e's had a wrong balance or a lost final payment. That makes those kinds likely for the lost run, and does not prove it.

Three runs of c0cc41ff on 32 cores were clean, and paid in 205, 194 and 193, against 198, 200 and 200 for 326af735. So were three of 8ffe46f9, with 199, 195 and 196, against 194, 192 and 198.

**Not measured.** Each fix by itself, private nodes, an archive under load, and the further calls that a passkey's tap and a capture now make.
