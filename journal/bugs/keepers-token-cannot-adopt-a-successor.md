# A keeper's token could not adopt a successor

> Area: index.

**How it showed.** An index of a home at private nodes stayed at `chain_ended`, with `forbidden` as its problem, until it was given a token for all accounts.

**Cause.** It read the rest of the ended chain as whole partial blocks, which a keeper may not see. And an ended node refused `kestrel_slice`.

**Fix.** The rest comes through the same feed as a running chain: headers, a proven slice for each, and whole partial blocks only where no node can slice them.
An ended node answers for slices, since the question names the partial block's hash, and the answer says nothing of whether that is kept. Receipts that come whole are now checked against their header too.

**Left.** As on a running chain, an index that has missed more than a node can slice needs a token for all accounts, and says so.

**Tests.** `TestAKeepersTokenAdoptsASuccessor` and `TestAnIndexOfAHomeReadsMoreOfAnEndedChainThanItsNodesCanSlice`.
