# A wallet of 0.2.0 went on paying after the switch

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** On a connection from before the switch to version 4, each new sale took the money, and only then failed as too old.

**Cause.** Only `kestrel_epochs` refused such a program, and a wallet calls that after it has sent.

**Fix.** The libraries name their version by a subprotocol. A node refuses the new payments of a connection that has only the subprotocols of 0.2.0. Closing connections at the switch would miss a tap, which sends as it connects.

**Cost.** A client of somebody's own that offers `kestrel.greeting` or `kestrel.events.1` needs that subprotocol too. Each send on a WebSocket compares two more numbers.

**Test.** `TestTheSwitchToVersion4StopsTheSendsOfOlderLibraries`.
