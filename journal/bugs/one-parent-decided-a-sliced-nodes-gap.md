# One parent could make a sliced node skip payments, or keep it in the past

> Area: answers.

**Found** by independent tests of sliced nodes.

- After an outage of over 3 s, the node skipped to a restarted parent's offer, if that came before the other parent's history.
- A parent that set `Conflict` falsely made it skip at any moment.
- A parent that sent one old partial block every 2 s kept it from the current one.
- So did a parent that was cut off, because its "I lack that path" was taken for the answer of all.

**Cause.** The node skipped unless its head had moved in the last 3 s. That measures neither whether another parent has had a chance, nor whether it gets anywhere.

**Cure.** The others' trial begins with the offer, and lasts 7 s. It is renewed while they bring half as much again as the chain makes, or would close the gap within a minute. The node skips at once only if every other parent has made such an offer too, or has lied.
`Conflict` only makes it fetch the path, which shows a fork or a lie. A hub starts a child as far back as its own history goes, and no longer half as far.

**Cost.** If one parent is dead and the other lacks the history, the node is stale for 7 to 10 s before it skips.

The tests are in `internal/node/sliced/gap_test.go`, and each failed before.
