# Clients stayed on an undone side while it was shorter than the restart's base

> Area: clients.

**Found by** an independent test of the clients: `clients/clients-stay-on-a-shorter-undone-side`.

**How it showed.** A second restart took back a mistaken one, whose validator ran on 40 s short of the new base. Clients that had verified the second went on calling its payments final.

**Cause.** A node without the restart counted as left behind only beyond the base. Before that it might merely have been behind.

**Fix.** A node that is merely behind says that it is stale. One that calls itself current without the restart is left behind, wherever it is.

**Cost.** None.

**Test.** `TestAClientLeavesARestartThatTheOperatorsHaveEnded`, and "a node is left behind if the operators have ended its restart" in the SDK.
