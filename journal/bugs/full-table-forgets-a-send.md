# With a full table of sends, a node again refused bytes that it had passed on

> Area: answers.

**Found by** an independent test of [an earlier fix](repeat-is-refused-after-eight-slots.md): `ledger/full-table-forgets-a-send`.

**How it showed.** A stranger's flood over a breaking uplink left over a million sends without an answer. A till's send then got `outcome_unknown`, its repeat got `cut_off` with the scope `send`, and the payment became final.

**Cause.** A full shard of the table noted no further send, and then took it that there had been none.

**Fix.** Sends that do not fit share one entry, which counts for every payment of the shard.

**Cost.** Until two minutes after such a flood, that node's refusals have no scope. The table is as bounded as before.

**Tests.** The script, and `TestAFullTableRefusesNoRepeatAndEmptiesInTwoMinutes` in `internal/node/transit`. That and `TestAnUnansweredSendIsOpenUntilItsPurchaseExpires` also check that entries are released, which no test did since the earlier fix.
`TestARepeatInFlightOutlivesTheEntryOfAFullTable` covers a hole that a reader of this fix found: the shared entry could be swept while a repeat was on its way.
