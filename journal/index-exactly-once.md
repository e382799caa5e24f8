# One transaction holds the index's rows, its webhooks and its cursor

> Area: clients. One transaction holds the index's rows, its webhooks and its cursor, and every failure is handled as a crash.

**The problem.** [The index](../docs/index.md) copies payments from a read node into SQL and announces them by webhook. It must miss and repeat nothing
when it is killed, changes node or loses its database, and it must never show a revoked payment as paid.

**The choice.** Each transaction writes some events' rows, the webhook messages that they cause, and the cursor after them. Every failure, of any kind, is handled
as a crash: read the cursor from the database and subscribe again. So there is no code that retries a write, and none that asks whether a commit went through.
A version number in the same row stops a second index, or one whose database was restored under it, from applying an event twice.

These alternatives were considered and not built:

| option | why not |
|---|---|
| Store only locked payments | It needs no revocations, but a shop may choose provisional webhooks, and those must survive a restart. Instead, queries show only locked rows unless asked. |
| A level column on each payment | Each row would be written three times. Three seqs in one row give every payment's level. |
| Delete the receipts that a `revoked` event lists | A node that never held the revoked partial blocks cannot list them. The index deletes by position. |
| Use the node's `share` filter | It goes by payee, so a share would lack what its accounts pay, and their rows would not add up. Each share reads the whole stream. |
| Judge lag by block times | Chain time may be minutes from the host's clock. The index asks the nodes how far they are, and notes when it gets there. |

**"Never" has a limit.** A provisional payment can be revoked a moment before the index hears of it. The index hides provisional rows as soon as its node is stale,
a write fails or a revocation is on its way to the database, and within 2 s if its nodes fall silent. The default level, locked, has no such window.

**Order matters for provisional webhooks.** A revoked payment usually comes again. With independent retries a shop could get "received, received, revoked", and think itself unpaid.
So a message waits for earlier ones about the same payment, a revoked announcement is cancelled, and each message has a rising `sequence`.

**What was wrong at first.** Reading the first version found two defects, and each got a test that failed. Replays found messages through the times of partial blocks, which an index of a few accounts
forgets when they are empty, so a revocation could not be replayed. And an endpoint that was added before any node had answered would have been sent the chain's whole past.

**The tests were weaker than they looked.** All passed on their first run, so eighteen faults were planted by hand. Six survived, among them a final webhook sent at the lock,
and the version check removed. The tests had asserted that something had *not* happened yet, and had looked too early. The new ones write the events by hand, put the message
that must wait in the same fetch as one that must go, and look after that one is delivered. They find all six.
