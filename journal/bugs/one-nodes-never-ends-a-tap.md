# One node's "never" ended a tap

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** The first of three nodes passed sends on, and answered questions with an error whose `retry` is `never`. The Go and TypeScript tills called each tap undecided, and never learned that it was paid. The same answer to a send stopped the sending in all three, and one URL of another network did that to the Java till.

**Cause.** A payment took one node's `never` for all nodes, and a till made only one attempt in each run. The Java till checked only one node's genesis.

**Fix.** After `never` to a question, a payment goes on to the other nodes. A send's refusal for good takes two nodes, if two are listed. A till reports an error once, and goes back to the nodes until the tap is settled. The Java till takes no status from a node that has not shown its genesis.

The first version also passed over a node that refused a send as `chain_ended`, and so believed one that ran on. That node now gets to prove the end: `TestANodeThatRefusesASendForTheEndGetsToProveThat`.

**Cost.** A purchase that no node takes is signed and sent once more.

**Test.** `TestOneNodesErrorEndsNoTap`, the recorded case of a refusal that no node would lift, the SDK's `card-state.test.ts`, and Java's `testANodeOfAnotherChainGivesNoStamp`.
