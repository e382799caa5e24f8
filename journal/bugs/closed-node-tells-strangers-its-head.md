# A closed node told strangers its role and its head

> Area: strangers.

**Found by** an independent test of hostile input: `input/closed-node-tells-strangers-its-head`.

**How it showed.** A GET without a token got an error with the true `as_of`.

**Cause.** That error, and the one about too many connections, were made before the token was checked.

**Fix.** Both check the token first.

**Cost.** None.

**Test.** `TestAClosedNodeTellsStrangersNothingOfTheChain` in `internal/node/rpc`.
