# A change of validators was drafted for an epoch that had ended

> Area: answers.

**Found by** a script for another bug, as a lead, and shown by `epochs/draft-takes-the-epoch-of-an-emptied-node`.

**How it showed.** The only node that the draft asked had just been given an empty disk. The act was for epoch 1, which had begun long before, and gave the newcomer the wrong number.
It was refused when it was submitted, after everybody had signed it. `kestrel validators` listed the founders as the present committee.

**Cause.** The draft took the committee first, and only then waited for a current node, to learn the act's version.

**Fix.** It waits first. `kestrel validators` must work on a chain that stands still, so it answers, and says that the node is stale.
The other drafts take all that they write from one current answer. That of a restart cannot wait for one: it goes by the furthest node that it is given, and the validators' consents check that.

**Cost.** With `--genesis`, too, a change of validators now needs a current node. It always asked one for the committee.

**Test.** The script, and `TestAChangeIsNotDraftedFromTheEpochOfANodeThatIsCatchingUp` and `TestAListOfValidatorsSaysIfItsNodeIsStale` in `internal/cli`.
