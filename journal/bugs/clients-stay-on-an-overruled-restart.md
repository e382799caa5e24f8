# Clients stayed on the side of a restart that they knew to be overruled

> Area: clients.

**Found by** an independent test of the clients: `clients/clients-stay-on-an-overruled-restart`.

**How it showed.** A restarted validator ran on, cut off, after the operators had overruled its restart. An index and both clients verified the overruling act at their second node, and went on calling the first one's payments final.

**Cause.** A node counted as left behind only if it lacked a later restart. An overruling act is none.

**Fix.** It also counts if its status names a restart that the client's chain lacks and overrules.

**Cost.** None.

**Test.** `TestAClientLeavesARestartThatTheOperatorsHaveEnded`, and "a node is left behind if the operators have ended its restart" in the SDK.
