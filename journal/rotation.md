# Rotating Raft's leader, and keeping what a dead proposer streamed

> Area: consensus. A term has one owner, an announcement is an ordinary append, and whoever holds the most succeeds a dead proposer.

**The problem.** The starting design had measured, in a model, that a successor should campaign on seeing the closing
partial block, and that partial blocks must also be announced outside Raft. It left open how a successor adopts what
the dead proposer had streamed, since Raft's vote replies carry no entries.

These options were weighed on paper, and only the chosen ones were built.

**Announcements.** A second kind of message would give a validator a second kind of provisional state: announced but not
in the log. But a leader may repeat its own log as often as it likes, so the announcement can be an ordinary append
that does not wait for the follower's first reply. Provisional state is then exactly the log's tail, and the vote
follows a round trip sooner.

**Adoption.** A successor could collect tails and propose them again in its own term. Then a partial block's identity
cannot include its term, the log and the chain need a mapping, and a proposer who signs two headers for one seq
is not provably dishonest. Instead the successor *is* whoever holds the most, and Raft keeps the rest. For that to be
right the logs must stop moving first, so a failover opens a round in which nobody leads. That costs one more one-way delay.

**Terms with owners.** With the proposer's index in the term's low byte there are no split terms, a read node knows whose
signature to check, and a forgotten Raft vote cannot elect two leaders.

**Showing late.** The proposer shows its own partial block only after another validator's vote. Its readers are the
earliest anyway, so the p99 does not move, and a proposer that is cut off alone revokes nothing.

**Measured**, in the first build, on one 32-core machine with 40 validators and regions at 5,000/s: the proposer's death
after partial block 3 gave silences of 502, 330 and 323 ms, with nothing revoked. Later figures are in
[performance.md](performance-before-0.2.md).

**What went wrong.**

- *Every fifth block was slow.* The per-second p99 alternated between about 195 and 270 ms (run p99 238 ms). The guess was
  the long election from region 4 to region 0, and a cleverer rotation was planned. A trace showed instead that first partial
  blocks were nearly empty: a successor only hurried its signature checks once it led, so when it was elected late it cut at
  once and left both of the lanes' cuts unchecked. Hurrying from the moment it is named gave 178 to 202 ms in every second (run p99 196 ms).
- *A restart of all 40 took 4.9 s to finalize again.* Rounds below some validator's fence were left to time out, with a
  growing backoff. They are now skipped at once.
- The simulator and the hostile tests found more: see [simulator.md](simulator.md) and [lying-validators.md](lying-validators.md).
