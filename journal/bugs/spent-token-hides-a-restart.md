# A spent token hid a restart

> Area: clients.

**Found by** a review of [an earlier fix](modest-rate-never-gets-a-verdict.md): `clients/spent-token-hides-a-restart`.

**How it showed.** A forced restart removed validators that ran on unaware. A till listed one of those, and a node of the restarted chain, where its token's rate had just been overdrawn. Both clients called money final that the chosen chain never had.

**Cause.** The round that asks every node about restarts took `rate_limited` for a node that is down. It also ended after a second, while the client was still waiting out the rate in order to connect, or to get the proofs.
In the same way, a refusal hid the lock that would have disproved an ordinary restart.

**Fix.** In both clients the round asks a busy node again for up to 4 s, and stays open meanwhile if the client is new or idle. The question for a lock waits out the rate for up to 2 s.

**Cost.** No format changed. A node that is always busy holds the first locked or final answer of a new or idle client for up to 4 s, and is asked up to nine times in each round. A client in use does not wait.

**What remains.** If others take all of the token's rate for the whole 4 s, the client still believed the removed validators.
A refusal proves nothing, so waiting without end would let one node stop every client that lists it. So nodes now [show a forced restart outside the rate](hogged-token-hides-a-restart.md).

**Test.** Those about a spent rate and a busy node in `client/canvass_test.go` and `sdk/typescript/test/canvass.test.ts`.
