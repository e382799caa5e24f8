# A client waited at a node that limited it, beside an idle one

> Area: clients.

**Found by** an independent test of [an earlier fix](modest-rate-never-gets-a-verdict.md): `clients/busy-token-delays-the-move-to-an-idle-node`.

**How it showed.** Another program used up the token's rate at the first of two nodes. 12 of 40 commands took 1 to 2 s. No answer was wrong.

**Cause.** Connecting waited out `rate_limited` at each node before it tried the next. A reading found two more faults of that fix. A subscription could wait for 6 s to connect and subscribe, without saying that it was stale.
And the SDK repeated a whole call if one of the checks after it was refused, so it could subscribe twice on one connection.

**Fix.** Both clients put such a node off, and go back to the same connection only if no other node answers. A subscription yields a stale heartbeat after about 3 s of waiting. The SDK repeats only the call that was refused.

**Cost.** No format changed. A client whose own first calls overdraw the rate at its nearest node begins at another.

**What remains.** The script still shows a delay, which is the cost of [asking a busy node about restarts](spent-token-hides-a-restart.md). That prevents a wrong answer, so it stays.
Each command is a new client, and so a balance took 2.5 to 4.1 s. So did a payment that was final when first seen, which with the script's single validator is about one in four. The other payments took about 100 ms.

**Test.** The last two in `client/followup_test.go`, and the last three in `sdk/typescript/test/follow-up.test.ts`.
