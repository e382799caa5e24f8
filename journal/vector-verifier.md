# Signatures and hashes in vectors

> Area: speed. Signatures and hashes in AVX-512: a sixth of the cost, how that code is checked, and why forgeries stay cheap.

## The problem

Signatures were 34 of a validator's 63 µs a payment in a profile of 248c536e. At 250,000 a second they alone would fill eight cores.

## The options

- **A library.** curve25519-voi uses AVX2, and takes about 20 µs a signature in a large batch. Go 1.26's `simd` package has no IFMA. We found nothing faster that we could use.
- **Checking each signature at only some validators** was [built and removed](shared-checks.md).
- **Our own verifier for AVX-512 IFMA,** in generated Go assembly. This is `chain/internal/wide`.

A field element has five limbs of 51 bits, in eight lanes. Eight keys and their eight R's are decompressed together, and eight SHA-512 run at once.
The sum is Pippenger's, with one digit's place in each lane and one running sum in place of buckets.

A prototype took eight validators on one machine from 23,237 and 25,773 final a second to all of the 45,000 offered, and 40 four-core hosts from 58,000 to 92,000.

## Processors without AVX-512

Our first timing on a quiet machine showed no gain at all: 36.9 µs a payment before and after. That machine was a Zen 3, as many rented servers are.

So the generator now has two instruction sets under one copy of the curve's formulas. Elements keep their form in memory. The AVX2 kernels split each limb into 26 and 25 bits, and take four lanes at a time.
We computed 6 µs from the count of instructions, and measured 8.3.

| µs a signature, in a batch of | 8 | 16 | 64 | 256 | 512 | 512, with any forgeries |
|---|---|---|---|---|---|---|
| the library, on a quiet Zen 3 | 26 | 24 | 23 | 18 | 17 | 56 |
| AVX2, there | 31 | 24 | 15 | 9.7 | 8.3 | 39 |
| the library, on a busy Zen 5 | 29 | 26 | 24 | 18 | 17 | |
| IFMA, there | 10 | 9.3 | 5.9 | 3.6 | 3.1 | about 13 |

The Zen 3's figures and most of IFMA's are medians of three runs of `BenchmarkSignatures` and `BenchmarkForgeries`. The 13 is the sum of the two methods' times. With AVX2, batches under 24 go to the library.

## Forgeries

The prototype could only say that a batch was bad. The caller split a bad batch eight ways, again and again. With small batches costing more, 512 forgeries would have taken about 100 µs each.

`Verifier.Each` checks one signature in each lane, with no random weights. It costs about three times a large batch's price, whatever is forged. So a bad batch is now checked exactly once more.
Up to eight signatures it is also cheaper than the batch equation. Other processors check each signature of a bad batch alone.
For them that is a little worse than splitting with one forgery, and better with many. A slow scheme's signature is no longer checked again at each level of splitting.

## What else changed from the prototype

- Scalars are multiplied and folded with plain words, in place of a second curve library. They need not be fully reduced, since the equation is multiplied by the cofactor.
- Weights have 126 bits and no sign, so their signed digits fit 128 bits.
- A lane's running sum is saved by a masked store.
- Certificates use the same batch, so the tables for each validator's key are gone.

We expected the first three to gain a tenth. On a busy machine they measured 3.6 µs against the prototype's 3.5, so they gained only a smaller set of dependencies.

## How it is checked

It guards the money, and two verifiers that disagreed would split the validators.

| check | where |
|---|---|
| The assembly itself is run on intervals. No sum or product can wrap, no difference can be negative, no multiplier gets more bits than it reads, and each output is a valid input. Eight mutants are found | `TestLimbsStayInBounds` |
| The field and the scalars at their bounds, against `math/big` | `arithmetic_test.go` |
| 5,896 signatures with small, mixed or unreduced points and scalars, against the library | `TestOddPointsAndScalarsAgreeWithTheLibrary` |
| A flipped bit in a batch of each size to 550, and errors that cancel | `batch_test.go` |
| Fuzzing against the library | `FuzzAgreesWithTheLibrary` |
| The assembly is what its generator prints | `TestTheAssemblyIsCurrent` |

`GODEBUG=cpu.avx512f=off` makes a node use AVX2, and with `,cpu.avx2=off` the library.

## A review

A model that had written none of it read the generator, the Go code and the callers. That is no outside audit. It found no input on which the three verifiers differ.

The tests were weaker than the code. Of 44 planted faults, 22 passed their package's tests. Among them were weights that repeat or can be predicted, an unreduced S, an ignored test for a point, and other rules for the library's batch.
The interval check cannot see a carry that is dropped, but 14 such faults all failed other tests.

These checks were added. They find 21 of the 22, and the last changes no verdict.

| check | where |
|---|---|
| Verdicts, decompression, points with limbs at their bounds, and sums with extreme digits, against a curve in `math/big` | `reference_test.go` |
| Each signature has its own weight. A batch of 17,600, and once of 330,000 | `batch_test.go` |
| Odd points in the library's batches | `TestBatchAndSingleChecksAgreeOnOddPoints` |
| Five validators, of which no verifier has a majority | `TestValidatorsWithDifferentVerifiersAgree` |

A long run of that network took 19,200 odd signatures and 4,800 forgeries through all its lanes, beside 45,000 ordinary purchases. It paid each of the first, and refused each of the second.
Four minutes of fuzzing tried 276,656 inputs. The package `chain` passes on 386. For arm64 it was only compiled.
