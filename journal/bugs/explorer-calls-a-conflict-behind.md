# The explorer vouched for payments that had been undone

> Area: index.

**Found by** an independent test of the clients and connectors (`clients/explorer-calls-a-conflict-behind`).

**How it showed.** While the index reported a conflict, the banner said that it was behind, and an open page went on saying "final".

**Cause.** The explorer did not know of `conflict`, and never loads a final payment again.

**Fix.** It shows a red banner, and loads any view again, which the index then refuses.

**Cost.** None.

**Test.** "it stops vouching for a final payment when the index's chain is undone", in `web/test`.
