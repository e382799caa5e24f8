# Forty validators on one machine

> Area: speed. Forty validators on 32 cores.

**The problem.** On separate hosts a validator spends about 30 µs on a payment at 25,000/s. With 40 on one 32-core virtual machine, the
first build spent 100 µs at 5,000/s, and its provisional p99 was 342 ms. Two rates showed a fixed cost of about a third of a core for each
validator, which is 13 of the 32 cores, and about 25 µs for each further payment.

Figures are single runs with 3 million accounts on a machine that other work shared, so CPU is more trustworthy than waits.

**Where it goes**, at 12,000/s (44 µs): signatures 51%, the state root 10%, execution and storing 9%, links and the scheduler about 18%.

| change | effect |
|---|---|
| Lanes cut on the proposer's beat, twice for each partial block, instead of 20 ms after a first payment | 100 to 94 µs at 5,000/s. One cut gave 84 µs, but a missed beat then costs a full 100 ms. |
| The state root's work is spread over 220 ms | A trace had shown appends waiting 30 to 45 ms after each final block, against 8 ms otherwise: all 40 hashed at once. |
| No status for a handover's change of term; a millisecond of timer slack for a devnet's nodes | Go's monitor thread had taken 12% of a validator's CPU. With the slack, 126 to 107 µs at 2,500/s on two threads. |
| Two threads for each validator instead of four | A tenth less CPU at 2,500/s, none at 14,000/s, where one checking thread made the gate refuse 12,069 against 1,800. **Undone.** |
| Batches of up to 1,024 signatures instead of 512 | No change that could be told from noise. Kept, for fewer hand-offs. |

Together: 77 µs and a provisional p99 of 196 ms at 5,000/s.

**Not done.** Two fifths of a signature's cost is decompressing two curve points. A lane's owner could send their coordinates as a hint that
others check cheaply, but the signature library cannot take them, and the alternative was curve arithmetic of our own in the path that guards
the money. A faster Ed25519 library was not available to this project. The state tree hashes each page's addresses again although they
never change; leaving them out would save perhaps a third of its cost, and change the protocol.
