# A new client ignored an older node's restart, and believed the removed validators

> Area: clients.

**Found by** an independent test of [an earlier fix](lying-node-gives-a-client-a-held-back-restart.md), which had caused it: `clients/new-client-ignores-an-old-nodes-restart`.

**How it showed.** A new wallet listed a restarted validator of an earlier build, and a removed one that ran on. It called a payment final that the chosen chain never had.

**Cause.** The older node sent no `beginning`, so the client took it for a failed node and went on to the next.

**Fix.** Without `beginning`, both clients check the certificate of `lock` in the same answer, by the same rule.

**Cost.** None. An older node that is itself abandoned has no such lock, so a new client still follows no restart from it. An index [now heeds one](index-ignores-an-older-abandoned-node.md).

**Test.** `TestAClientTakesNoRestartThatNothingShowsToHaveBegun` in `client`, and "a client takes a restart from a node of an earlier build" in the SDK's `follow.test.ts`.
