# The start of a feed confirms a guess of another home's members

> Area: strangers.

**Found by** an independent test of the guards: `guards/feed-shows-another-homes-members`.

**How it shows.** The proof that a home is empty has a neighbour's keeper, and the hash of its members. Trying known addresses finds all members of a small home.

**Cause.** The header commits to the members without a secret.

**What we tried.**

| cure | why not |
|---|---|
| Prove no empty home to a limited token | It is safe, since a node that knows too few members only asks its parents more. But the token's holder can join its own home. The path to that has the neighbour's leaf, which confirms the same guesses, and the cuts name keepers anyway. We wrote that test first, and it shows the leak. Also, sliced nodes of 0.4.0 would take such a parent for a liar. |
| Prove no roster to a limited token | A parent could then add a member, whose payments the node would call unpaid. |
| Hash each home with the id of its latest move, as a cut's digest is | This would cure the guess, and no client reads that root. But the id becomes state, in checkpoints, increments and a successor's inheritance, and older homes have none. Sliced nodes of 0.4.0 would stop at the switch. That is no small change, and it was not built. |

**Tests.** `TestKnownIssueTheStartOfAnEmptyHomeShowsANeighboursKeeper` and `TestKnownIssueTheRosterOfAHomeWithMembersConfirmsAGuessOfItsNeighbours`.
