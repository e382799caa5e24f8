# A dry run miscounted its witnesses

> Area: clients.

**Found by** independent tests of sliced nodes, and of a newcomer's path.

**How it showed.** Two sliced nodes of one lying parent got a paid payout called unpaid, and so did a client's only node. Beside a private sliced node, which refuses a key's login, a dry run always failed.

**Cause.** The poll told nodes apart by their URLs, and took a list of one for an agreement.

**Fix.** All sliced nodes count as one witness, and a node that refuses the caller as none. With only one witness a dry run calls no row `unpaid`, but `undecided`: [no read can prove more](a-dry-run-stated-a-nodes-word-as-fact.md).

**Cost.** A program that counts a dry run's `unpaid` rows at one node must count the `undecided` ones too. A sliced node and its own parent still pass for two.

**Tests.** `TestOnlyIndependentNodesAreTwoWitnessesToADryRun`, `TestAClientsOnlyNodeGetsNoRowCalledUnpaid`, and their like in `payout.test.ts`.
