# A restarted till repeated a decline

> Area: clients.

**How it showed.** A card was declined at a request of under a minute, the till restarted, and the customer topped up and tapped again. The till reported the old decline.

**Cause.** An account's first attempt at such a request is always the same purchase. Only the client's memory said that it was used up.

| option | verdict |
|---|---|
| Ask a node before the card signs | A round trip in every tap, for a rare case. |
| A random first attempt | Other wallets of the account rely on there being no second attempt before a decline. |
| Ask for another tap when the decline is older than this one | `kestrel tap` does, since its card never leaves. A real card has left. |
| **Keep the declined tap in the store** | Chosen, in Go, TypeScript and Java. |

**Fix.** After its last event the tap is saved with `declined`. A till that opens sends no such tap and tells nobody of it, but makes a new attempt in its place.
Any tap that expires over 70 s later proves it dead, and deletes it. That needs no timer and no clock.

**Cost.** One more write for each decline, off the customer's path. A second till with its own store, which is handed the same request within that minute, still meets the first one's decline once.

**Test.** `TestARestartedTillMakesANewAttemptAfterADecline`, its like in the SDK, and the Java till's day.
