# One node could say that an act took effect

> Area: clients.

**Found by** a review of the SDK.

**How it showed.** A node refused a new act as `act_version_used`, called its receipt pruned, and listed it as the latest. The issuer was told that it was done, and might pay a redemption out.

**Cause.** Without a receipt, the libraries took one node's governance state for the answer.

**Fix.** That takes two nodes, unless the client has only one.

**Cost.** A repeat of a pruned act waits for a second node.

**Test.** `TestOneNodeCannotSayThatAnActTookEffect`, and `submission.test.ts` in the SDK.
