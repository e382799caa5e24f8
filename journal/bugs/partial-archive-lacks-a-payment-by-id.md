# A node with part of the history did not find its oldest minute's payments by id

> Area: storage.

**Found by** following up a tester's lead. `clients/partial-archive-lacks-a-payment-by-id` shows it.

**How it showed.** An archive had fetched all that the validators had not pruned. It answered `pruned` about a payment whose block it held.

**Cause.** The entries of the index waited in memory until the fetching was a minute further back, which it never came to be.

**Fix.** They are also written whenever a source has nothing more. The index's silence about that minute still proves nothing.

**Cost.** Each start writes that minute's entries again, at 16 bytes a payment, for as long as the gap stays open.

**Test.** `TestThePaymentsInAGapThatIsOnlyPartlyFilledAreFoundByTheirIDs` in `internal/node/backfill`.
