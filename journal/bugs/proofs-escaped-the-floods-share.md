# Proofs of absence escaped the share of a flood

> Area: strangers.

**Found** by an independent test of the guards. One connection, within its rate, took 2.7 of a validator's 4 cores with `kestrel_absence`.

**Cause.** A flood was charged only for the time before a call got its own goroutine, and a proof is made after that, on up to 3,072 at once.

**Cure.** A flood pays 300 µs for a proof when it asks, and the rest when the proof is made. All proofs of absence, balances and records take turns on half of the processors, and one source's on a quarter.

**Cost.** A connection beyond its allowance gets about 400 proofs a second for each processor of a validator, and 1,600 of a read node.

`TestAFloodOfProofsIsChargedForThem` failed before.
