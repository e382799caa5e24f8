# Old events from a buffer confirmed rows that had been undone

> Area: index.

**Found by** an independent test of the index: `epochs/buffered-events-confirm-undone-rows`.

**How it showed.** The index's database hung for about 30 s, and meanwhile the chain was resumed from backups. When the database returned, the index told a shop that an undone payment was final.

**Cause.** A silence ends the confirmation of the rows, and any event of a current node renewed it. But the events that came first had waited in the socket since before the silence.

**Fix.** Only a subscription that was opened after the latest silence had ended confirms anything. The index leaves an older one at its next event, and subscribes again from the database's cursor.

**Cost.** After a silence the index subscribes once more, and webhooks wait for that.

**Test.** `TestASubscriptionFromBeforeASilenceConfirmsNothing` in `internal/index` holds the rule. Only the script stages the buffer.
