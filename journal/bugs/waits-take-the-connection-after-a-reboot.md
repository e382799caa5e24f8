# After a silent break, waits for requests still took the connection that they needed

> Area: clients.

**Found by** an independent test of [an earlier fix](waits-take-the-connection-that-they-need.md): `clients/waits-take-the-connection-after-a-reboot`.

**How it showed.** A shop with ten connections waited for twelve requests, and its node's host rebooted. All were paid, and none of the Go client's waits returned.

**Cause.** The shared connection was dead, but idle, so it had no error yet. The subscriptions took it for made, and took every place. It failed at its first use, and could not be made again.

**Fix.** In both clients, such a wait asks for a status on the shared connection once it has subscribed. If that connection fails, the wait closes its own and begins again, with the shared one.
The question follows the subscription so that it cannot overdraw a modest rate before it, and a refusal counts as an answer.

**Cost.** One more call and round trip each time such a wait subscribes. No format changed.

**Test.** `TestAWaitForARequestReplacesASharedConnectionThatEndedSilently` in `client`, and the last test in `sdk/typescript/test/request.test.ts`.
