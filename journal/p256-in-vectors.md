# P-256 in vectors

> Area: speed. Cards are checked in batches, with a hint that needs no trust. The bounds of that arithmetic, and why hints for Ed25519 lost.

## The problem

Cards and phones' secure chips sign with P-256. Every validator checked each such signature alone with `crypto/ecdsa`, in about 100 µs, where an Ed25519 signature takes 4.
On four validators, all cards made a payment cost four times as much as none. At 100,000 a second that is ten more cores for each.

## Why ECDSA needs a hint

A signature (r, s) of a hash e under a key Q is good if R = (e G + r Q) / s is finite, and its x is r modulo the order n. It names only that x, and two points have it.
Once R is known, the check is an equation between points, and many can be summed with random weights, as [for Ed25519](vector-verifier.md).

| choice | |
|---|---|
| **A parity bit,** against the whole y | The square root costs 254 squarings, shared by 16 signatures: 0.7 µs of 7. The whole y would save that for 32 bytes, a tenth of a card's payment. [Ed25519's hints](#hints-for-ed25519-which-lost) show what bytes cost. The bit travels as a byte |
| **From the lane's owner,** against the till | A chip does not give R. A till would need curve arithmetic in every library, and a new format of payment. The owner must check the signature anyway, and has R when it is done. It pays the full price for its own lane only |
| **After the sub-block,** against inside it | It is then in no id or signature, and is not stored. Repairs, history and `verify` have no hints, and take 25 µs |
| **Only once the chain is in version 5** | An older build would reject the longer message, and relays pass on what they get. So asking each peer would not be enough |

A processor without AVX2 keeps `crypto/ecdsa`, and finds no hints. Its lane's cards cost the others 25 µs.

## Why all paths agree

- `AllP256` can only say yes. If it does, then each hinted R is the true one, but for a chance of 2^-126, since the group's order is prime. That R has r for its x, so the signature is good.
- If it says no, for whatever reason, `EachP256` decides. That reads no hint and draws no random number. It computes R in each lane, and compares X with r Z, and also with (r + n) Z if r + n < p. A signature of that last kind gets no hint.
- Both first require that x and y are below p and on the curve, and that r and s are from 1 to n - 1. The byte 4 before the key and the lower s are checked in `chain`.
- Sums use the complete formulas of Renes, Costello and Batina. Cheaper formulas fail for equal or opposite points, which a payer can arrange, and which one key that pays twice brings about by itself.
- Doublings go through Jacobian coordinates. Their only exception is infinity, which `keepingInfinity` mends.
- A table cannot hold infinity. So that of G has its multiples from 1 to 256, and the scalar has 0x0101…01 taken away.

A batch with a forgery or a false hint costs both methods: 32 µs a signature with IFMA, and 105 with AVX2, where the library took 132 in the same run. A validator that keeps sending false hints is not blamed, since they are not signed.

## The bounds

An element is five limbs of 52 bits, and holds its number times 2^260. AVX2 splits each limb in two. Below, sizes are in units of 2^256.

| value | its limbs | its size | why |
|---|---|---|---|
| in memory | below 2^52, and the last below 2^49 | below 2 | every kernel's output is so. Zero is then 0, p or 2p |
| a factor | below 2^52, or with AVX2 2^32 | below 16 | the multiplier reads no more |
| a product of sizes a and b | carried | below ab/16 + 1 | Montgomery's reduction adds under 2^260 p, and divides by 2^260 |
| `dot` | carried | below (ab + cd)/16 + 1 | one reduction for both. No column passes 2^57 |
| `plus` | carried | the sum | it is only used as a factor or a term |
| `linear`, before its fold | at least 8 × 2^52, less what is subtracted | 16 p, doubled for each further bit of the largest multiplier | the bias keeps each limb positive, also when the fold subtracts |
| `linear`, after it | carried | below 1 + 2^-20 | the bits from 256 on are replaced, by 2^256 = 2^224 - 2^192 - 2^96 + 1 |
| a number times plain 1 | carried | at most p | so its lowest bit is its parity, unless it is zero |

Nobody has to trust this table. `TestLimbsStayInBounds` runs the assembly itself on intervals, with its subroutines written out. It shows that nothing wraps or goes negative, that no multiplier gets too many bits, and that each output is a valid input.
It does not show that the formulas are right, or that a constant holds what its name says. The tests against `math/big` do that.

Scalars are multiplied after Montgomery too, in four words. With one factor below n the result is below 2n, and one subtraction ends it.
Signed digits hold 2^256 values, from minus their offset on. A scalar that is too large for them has n taken away, and then fits.

## Measured

µs a signature, from `BenchmarkP256`. The Xeon is an Emerald Rapids that others kept busy, and its figures are of one run, before the subroutines below.

| | alone | no hint | hints, in a batch of 64 | 128 | 256 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|
| `crypto/ecdsa`, Xeon | 132 | | | | | | |
| IFMA, Xeon | | 24.5 | 14.5 | 8.9 | 7.9 | 7.1 | 5.6 |
| AVX2, Xeon | | 82 | 41 | 30 | 24 | 23 | 20 |
| AVX2, an EPYC, three runs | | 87 / 58 / 85 | 43 / 28 / 39 | 35 / 28 / 33 | | 24 / 17 / 22 | |

With its send key and its decoding, a card's payment took 19.8 µs with a hint and 36 without, against 7.6 to 8.3 for a plain one (`BenchmarkSchemes`, sub-blocks of 256, medians of nine).
So admission counts it as 3 and 5 signatures, in place of 20. Its queues measure their own pace in those units.

A whole validator's µs a payment, from `kestrel bench --p256-percent`:

| | no cards | all cards | times |
|---|---|---|---|
| four validators at 25,000 a second with bursts, 32 cores of the EPYC (AVX2): before | 115 / 61 / 41 | 162 / 164 / 168 | 4.1 |
| the same, after, but before the subroutines | 92 / 40 / 40 | 84 / 83 / 85 | 2.1 |
| four validators at 8,000 a second, on four cores of the Xeon (IFMA) | 47 / 46 / 44 | 70 / 68 / 66 | 1.5 |
| three validators that are offered 40,000 a second there, one run | 20 | 41 | 2.1 |

The EPYC's host took time away in the first three runs without cards, so its ratios are of the last runs. In the last row all cards were an overload: 23,500 a second became final, the rest were refused, none was dropped, and the slowest verdict took 1.07 s.
With so few validators each checks a quarter or a third of the cards at its door, without a hint. With forty it is a fortieth, which was not measured.

The load makes a card's payment in 8.4 µs, and a plain one in 4.1 (`BenchmarkSigning`). So it needed no change.

## The roofline

This Xeon starts one 512-bit multiply-add a cycle, on the port that also shifts. A product takes 50 of them and its reduction 30. We could not read the clock's rate, and assume 3 GHz.

| kernel, for eight lanes | multiply-adds | ns at that limit | ns measured, best of three |
|---|---|---|---|
| adding a table's point | 1,000 | 333 | 396 |
| adding two points | 1,180 | 393 | 438 |
| doubling | 550 | 183 | 232 |
| two squarings | 120 | 40 | 44 |

In a batch of 512 a signature needs six of the first, one of the second, half a doubling and 16 of the last: 3.1 µs in all, and 3.6 at the measured pace. Without a hint it needs an eighth of 256 doublings, 64 sums, 47 table points and 384 products: 12 µs, and 15 at that pace.
So the kernels reach 79 to 91% of the limit. Whole checks took 7.1 and 24.5 on the busy machine. The rest is its other tenants, the scalars and the sorting, which we did not take apart.

**What each step gave.** Written out, AVX2's sum of two points had 5,715 instructions, and took 2,700 ns where one of 5,102 took 1,500. We took that for the cache of instructions, and made the products subroutines.
A check without a hint went from 104 µs to 86 (medians of 20 alternating runs), and one in a batch did not clearly change. The assembly lost 11,700 lines.
Not tried: affine sums with a shared inversion, which need half the products but are not complete; and signed windows in the ladder, which would save about a twelfth of it.

## How it is checked

| check | where |
|---|---|
| The assembly on intervals, with five more mutants | `kernels_test.go` |
| The field and the scalars at their bounds. Sums of equal, opposite and infinite points, with limbs at their bounds | `p256_edge_test.go` |
| Over 500 odd signatures against `crypto/ecdsa`, with either hint: ladders that pass through infinity, an infinite R, r + n below and above p, numbers out of range, keys off the curve or not reduced | `TestOddP256SignaturesAgreeWithTheLibrary` |
| Batches of repeated and opposite points, errors that cancel, and a flipped bit in batches of many sizes | `p256_edge_test.go`, `p256_test.go` |
| Any hints, on good and bad payments, with and without the vector units | `TestNoHintChangesAVerdict`, `FuzzHints` |
| Fuzzing against the library | `FuzzP256AgreesWithTheLibrary` |
| Cards and forgeries through validators with three different verifiers | `TestValidatorsWithDifferentVerifiersAgree` |

The author planted 27 faults in the Go code, and the tests found 24. Two of the rest got tests: an r that is no point's x, and the last s that counts as low. The third removes a guard against three zeros, which no point of the curve can reach.

## Larger batches, which lost

The ratios of 2.1 above were over the aim of 2. In a profile with IFMA, at 6,000 a second on four validators, P-256 took 22% of a validator's time: 12 points with hints, and 10 at the door. Most of that is in the kernels.
The scalars and the blending of points took about 1% each. So the one large thing left was that a batch is cut at 512 counted signatures, and so holds 171 cards.
The commit "validator: fill a batch of cards by their number while nobody waits" made that 512, and the next removed it.

These are four validators at 25,000 a second with `--bursts 2500/1s`, on 16 cores of a quiet EPYC with AVX2, in three alternating runs. The run without cards had the other 16 cores.

| | 171 cards | 512 |
|---|---|---|
| a validator's µs a payment, no cards | 39.9 / 40.5 / 40.1 | 41.8 / 40.3 / 39.2 |
| all cards | 75.3 / 73.4 / 73.9 | 73.4 / 72.3 / 70.1 |
| times | 1.89 / 1.81 / 1.84 | 1.76 / 1.79 / 1.79 |
| the median wait with all cards, ms | 84 / 84 / 84 | 88 / 87 / 87 |
| its p99 | 179 / 186 / 162 | 161 / 166 / 170 |

It saved 2 µs, less than we guessed, and cost every tap 3 ms. The aim is met here without it. The earlier 2.1 in this setting was from before the subroutines, and on 32 cores.

**Three validators in an overload still miss it.** Offered 20,000 a second on two shared cores with IFMA, they took 22.3 / 21.9 / 23.1 µs without cards and 48.1 / 50.9 / 48.8 with them: 2.1 to 2.3 times.
Each checks a third of the cards without a hint, and over half of the purchases were refused, whose cost is counted against those that were paid. Larger batches were not tried there.

## Hints for Ed25519, which lost

An Ed25519 check begins with two square roots. The owner can send the sum of the two x, from which the others get both with one inversion for a batch, and test them against the curve.
5342772b built that on the same carrier, and fa3e18ce removed it.

| | without | with |
|---|---|---|
| bytes of a plain payment | 154 | 186 |
| µs to decode and check it, with IFMA: medians of nine | 7.6 and 8.3 | 6.5 |
| a whole validator's µs, of four at 8,000 a second | 47 / 46 / 44 | 46 / 43 / 46 |
| four validators with links of 6 Mbit/s, at 3,000 a second for 10 s: sends refused | 0 / 0 / 0 | 580 / 2,192 / 2,876 |
| the median wait there, in ms | 129 / 117 / 135 | 225 / 183 / 184 |
| with links of 4 Mbit/s: final a second | 2,296 / 2,311 / 2,391 | 2,031 / 2,024 / 1,974 |

They save about a tenth of a validator's time at best, and cost an eighth of what a thin link carries. A busy lane's uplink, which sends each byte several times, is also short sooner than its processors.
Sending them only while links have room was not built. Lateness does not say whether links or processors are short, so hints would stop just when they are needed, and the estimates of a link's capacity count payments, not bytes.
