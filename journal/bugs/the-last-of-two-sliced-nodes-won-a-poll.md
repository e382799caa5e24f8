# Of two sliced nodes that differed, the last one won a poll

> Area: clients.

**Found by** an independent test of the clients' fixes, from reading. A test then showed it.

**How it showed.** A client had two sliced nodes, and one hid a payout's records. The poll took the word of whichever it asked last. The same poll says whether a payout began under an id that needs cleaning, and so under which id its rows are sent.

**Cause.** [Sliced nodes count as one witness](a-dry-run-miscounted-its-witnesses.md). Once the second had shown its role, the client seemed to have only one, whose word is taken.

**Fix.** An only witness's word counts if all the nodes that make it up give it. Otherwise the poll fails.

**Cost.** A client with only sliced nodes asks each of them every such question.

**Tests.** `TestOnlyIndependentNodesAreTwoWitnessesToADryRun`, and "sliced nodes are one witness" in `payout.test.ts`.
