# A proposer denied a key whose grant was locked

> Area: answers.

**Found by** an independent test of [the holds for lag](../lag-holds-a-payment.md).

**How it showed.** Of three validators, one's packets took 200 ms and another's syncs 250 ms. A wallet heard from the first that its new key was locked, and paid with it at the third, the proposer.
Nearly every such send was refused as `key_unknown`, which says "never retry". Either fault alone did nothing.

**Cause.** The read index proved that the validator's *log* had all that was locked. But sends are judged by what is *shown*, and a proposer shows its own partial block only once another's vote arrives.
The peer with the slow disk had no vote yet, and its prompt statuses made the proof.

**Fix.** The read index keeps each head's date until that head is shown.

**Cost.** A true denial at a proposer also waits for the first vote on its latest partial block.

**Test.** `TestAProposerShowsAllThatWasLockedWhenItSaysThatItKnows` in `internal/protocol/consensus`.
