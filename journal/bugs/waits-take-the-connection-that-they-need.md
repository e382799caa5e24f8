# Waits for requests took all a token's connections, and then lacked one for their proofs

> Area: clients.

**Found by** an independent test of the clients: `clients/waits-take-the-connection-that-they-need`.

**How it showed.** A shop with ten connections waited for twelve requests, and its node was restarted. All were paid, and no wait returned.

**Cause.** Each wait subscribes on a connection of its own, and asks for its proof on the client's shared one. After the restart the subscriptions came back first, and took every place.

**Fix.** In both clients, such a wait makes the shared connection to a node before it subscribes there.

**Cost.** After a break, a wait takes one more handshake to resume. A loop of the caller's own that follows and asks is as before, so its token needs a connection to spare.

**Test.** `TestWaitsForRequestsLeaveAConnectionForTheirProofsAfterABreak` in `client`, and the last test in `sdk/typescript/test/request.test.ts`.
