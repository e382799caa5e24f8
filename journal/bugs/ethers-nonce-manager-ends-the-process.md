# The manual's advice for ethers 6 could end the app's process

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** With its node cut off for over 20 s, an app got unhandled rejections, although it caught every send's error.

**Cause.** The manual advised a `NonceManager`. That asks for the nonce, and awaits the answer only after it has populated the transaction. If both fail, nobody handles the first.

**Fix.** The manual says to count the nonces in the app, which also suits signing first. A node cannot help: a stale nonce could make a new payment pass for a repeat.

**Cost.** An app that keeps the `NonceManager` still has this fault of ethers, as it does on any chain.

**Test.** "outlives a stale node by counting its own nonces, as it would not with a NonceManager", in `ethers.test.js`.
