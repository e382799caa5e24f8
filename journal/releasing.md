# What a release holds, and what a shop links

> Area: releases. Two programs, a client without go-ethereum, reproducible builds with C, and what an answer may cost a client.

An independent review tried to install Kestrel as a stranger would. No build could say which it was. The only program held the simulator, a plotting library and a way to
delay a validator's traffic. The Go client could not be fetched, could not read a key file, and linked go-ethereum, which is under the LGPL. A fresh clone of the SDK packed into a package with nothing to import.
[Releases](../docs/releases.md) says what is true now. All figures are from one busy 32-core machine.

## Two programs

The shared commands moved to `internal/cli` as one package. Separate packages for wallets and operators would have had to export the flags, exit codes and helpers that they share, for no gain in what is linked.
The hard part was `--emulate`, a flag of `validator` that only a devnet uses. A build tag would have made two programs of one name. So `cmd/kestrel` adds the flag as a plugin, and a test reads the list of what `kestreld` links.
It has 49 MB, and `kestrel` 60.

The systemd unit runs `kestreld`, and so do the nodes of the runbook's test. The runbook's examples still type `kestrel`, as the other pages and the error messages do.

## go-ethereum in the client

A client checks that a transfer's receipt agrees with its transaction, so it must parse one. That pulled in go-ethereum's types, and with them two libraries for KZG commitments.

| option | verdict |
|---|---|
| Let the client skip the check | No. A node could then show a true transaction with a false amount. |
| Import only go-ethereum's `rlp` | It has the same licence. |
| **Parse the one flat list in `chain`** | Chosen. It is about 200 lines with the signature, and go-ethereum stays as the tests' reference. |

This parser decides which blocks are valid, so it is compared with go-ethereum on every truncation of six transactions, on changes to each byte, and on each field spelled in each way that RLP forbids.
We then removed eleven of its checks in turn, and the tests caught all eleven. A fuzzer found no difference in 1.3 million inputs.

| parsing a transfer and recovering its payer | µs, in two runs |
|---|---|
| with go-ethereum, as before | 50, 51 |
| our parser, and Decred's secp256k1 in pure Go | 150, 163 |
| our parser, and libsecp256k1 | 44, 47 |

A client hardly ever recovers a key, but a validator does so for every transfer. So `chain` uses pure Go unless a program registers something faster, which `internal/state/ethtx` does for the nodes.
A global is the price. The alternative was to pass a function through everything that verifies a payment.

The test that builds a program outside the repository lists what it links. That soon paid: an unrelated change made the client import the definition of a node's network, and with it SRTP and an erasure code.

## Reproducible, with C

Without cgo, any machine would build the same bytes for any other. But go-ethereum then falls back on the same pure Go that is three times slower above, and Pebble keeps its cache on Go's heap.
No test or measurement of this project was made with such a program. So the release keeps cgo and links statically, and is reproducible only with the same C tools, and only for the builder's architecture.

Two clones of one commit gave the same three checksums, although the second had an empty compiler cache, another time zone and another umask. A build with an empty cache takes nearly five minutes of CPU,
so the test shares the cache, and varies the folder and the environment. It fails if `-trimpath` is left out.

The image is assembled by go-containerregistry, in a module of its own. It has no base image, because fetching one would need a registry, and would add bytes that this repository does not determine.
Its root certificates come from a Go module for the same reason. We have unpacked it and run its program, also under `chroot` as the image's user, but have not loaded it into a container engine.

## What an answer may cost a client

[Read nodes had this fault](hostile-upstreams.md), and the Go client had it too: 3 MiB of `{}` in a list of receipts made it allocate 1,104 MiB. A list of `null` took 700 MiB, and an index could do the same.

| option | verdict |
|---|---|
| A fixed limit on tokens, as read nodes have | No. They ask for no receipts, but a true event can hold 65,536, and a block more. |
| Count the braces in the text | Fast, but a payer could put braces in references, and so cut every shop off from true events. |
| **Allow one object or null for each 64 bytes, and 8,192 more** | Chosen. A true receipt has over 200 bytes. Braces are counted first, and the text is tokenized only if they are too many. |

What remains is that a node can pad its objects. No answer may hold more than 2²⁰, which is about what the largest true one can, but a hostile node reaches that with 64 MiB of text where a true one needs 256.
