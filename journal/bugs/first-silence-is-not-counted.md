# An index that had never heard a current node counted no silence

> Area: index.

**Found by** an independent reading of the index, and by an independent test of it: `clients/index-begun-in-a-halt-announces-from-its-buffer`.

**How it showed.** An index that starts during a halt, and is then suspended, could take [events from a buffer](buffered-events-confirm-undone-rows.md) as confirming rows that have since been undone.
In the script, 5 of 12 such indexes announced final payments that the chain had lost to `disk trust`.

**Cause.** A silence was counted from the last word of a current node, and there had been none.

**Fix.** Until there is one, it counts from the index's start.

**Cost.** An index that hears no current node in its first 5 s subscribes once more, and webhooks wait for that.

**Test.** `TestASilenceCountsFromTheStart` in `internal/index`.
