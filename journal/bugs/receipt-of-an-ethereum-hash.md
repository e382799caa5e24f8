# `kestrel receipt` called an Ethereum hash undecided

> Area: answers.

**Found by** an independent test of the ledger, as a lead.

**How it showed.** It exited with 5 and advised asking again, which could never succeed.

**Cause.** It took any 32 bytes for an id, and the node's refusal for an unknown outcome.

**Fix.** What cannot be an id is a usage error, which says where to look up a hash.

**Cost.** None.

**Test.** `TestReceiptTellsHowAPurchaseEnded`.
