# The proofs of epochs outgrew the relay's message, and no new read node could follow

> Area: halts.

**Partly open:** see [the known issues](../../docs/known-issues.md#clients).

**Found by** an independent test of the epochs: `epochs/proofs-of-epochs-outgrow-the-relay`.

**How it showed.** With 40 operators, 80 replacements of one of them and then 56 changes of validators left a chain at which a new read node said `no upstream` for ever.

**Cause.** Each proof holds the whole succession of operators, so a list of proofs grew as the square of the chain's age. It is sent as one message, of at most 16 MiB.
The calls between validators, the hand-back and the delivery of a restart had the same mistake, with other limits.

**Fix.** In all those messages a proof now holds only the acts that it adds to the succession before it. The decoder shares them, so a short message cannot stand for a large value.
The list still grows by about 5 KB for each epoch of 40 operators, so a hand-back failed beyond about 200 epochs, and a new read node beyond about 3,000.
A list that does not fit is now cut into batches, none of which but the last ends with a restart. A read node that hands back sends one batch, with the lock that began its last epoch, and is asked again.
Shorter lists stay whole, because a node on an abandoned branch can judge the proofs only as a whole.

**What is left.** A node on an abandoned branch may refuse a batch. Disks and `kestrel_epochs` keep the long form, and each proof's succession is verified anew, so an old chain is slow to connect to.
In `TestKnownIssueAChainTwiceAsOldCostsThriceTheBytesToConnect`, a client reads 300 KB after 30 changes of one operator and one validator, and 957 KB after 60.

**Cost.** Protocol: earlier builds cannot read a packed list. It is used only once the successions repeat 256 acts, so the messages of any younger chain are unchanged.

**Test.** `TestAMessageHoldsEachActOfTheSuccessionOnce` in `internal/state/replica`. In `internal/node/relay`, `TestAFollowerProvesItsLockInStepsIfItsEpochsOutgrowAnAnswer` and `batches_test.go`. The batches have not been run on real processes. `TestANewReadNodeFollowsAChainWhoseProofsOutgrowAMessage` has a read node get such batches.

**What was open at commit 55fcbc4c.** Clients are slow to connect after very many changes: 5 s after 100 epochs and 60 changes of 40 operators. Shown by `TestKnownIssueAChainTwiceAsOldCostsThriceTheBytesToConnect`.
