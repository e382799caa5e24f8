# What one lying validator could do to the first core

> Area: consensus. What one liar could do to the first core, and what it still can.

The first core checked everything that a partial block claims, and none of the forged payments, receipts or
roots that we tried got through. What a reading for weaknesses and a property test found lay elsewhere: in
the places where Raft, or our code around it, believes a peer about the *log*.

Found by reading:

- The limit on a peer's round was counted from our own. A liar could walk each validator up in steps, to
  heights where they no longer believed each other. It is now counted from the peers' median.
- We skipped the entries of an append up to the last one that we held, trusting Raft's log matching, but
  handed Raft all of them. A liar could differ before that entry, and the log and the chain came apart.
- A leader could rewrite its own term and collect two votes for one seq, which is evidence against the voter.
- A proposer that signed a different partial block for each validator left logs that agree in term and index
  and not in hash. Raft never repairs that. Now a follower drops its tail when a later leader builds on another.
- Any announcement counted as progress, so a proposer could keep its turn with rubbish.
- Seventeen bytes bought a megabyte of history, as often as asked.

Found by the tests:

- A validator that wins an election and then reaches nobody has the longest log, so it won every failover.
- Raft's own commit index, raised by acknowledgements, made an old leader refuse the next one's entries when
  the others had been made to drop its own. Only certificates bind now.
- Our first fix for the rounds was wrong too. A validator led to the very limit goes one further in a handover,
  and the rest ignored it for ever, though they needed it. The property test took 151 cases to show that.

We shun a liar for two seconds, not for ever. The first thought was to treat every failed check as a lie, but a
broken hash link can be the previous proposer's doing, and shunning each honest successor in turn would have
left a validator with nobody to catch up from.

We did not sign elections. That would stop a validator from acting as a leader without winning, but a bare
majority can still be forked by the one vote that two majorities share. docs/threat-model.md says so.
