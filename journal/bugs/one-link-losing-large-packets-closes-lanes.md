# One link that loses large packets makes two sound validators stale, and closes their lanes

> Area: load.

**Found by** an independent check of clients' histories: `history/one-link-losing-large-packets-closes-lanes`.

**How it shows.** The link between two validators loses every packet over 600 bytes, on TCP and UDP. Each has sound links to all others. Yet they are stale for 15 to 40% of the time,
refuse about 1% of all sends as `cut_off`, and drop a few. With that link cut altogether nothing is refused or dropped.

**Cause.** A trace of the repairs showed two. Statuses still pass, so that peer stays live, and is often the only certain holder of its own sub-blocks.
The repairer remembers nothing from one sub-block to the next, and asks it five times or more for some before it asks another.
And as the fault begins, that peer's lane seems late, as on a full link, so each try waits up to 400 ms.

**A first cure was undone.** A holder that had left three requests in a row unanswered, with no queue to explain it, was avoided for a second by every other try.
In two runs of the script each, refusals fell from 58 and 37 to 14 and 0, and the p99 of 'paid' from about 560 to 330 ms. The second cause remained. The scorecard's small runs on thin links did not move.

But in `epochs/short-queues-drop-accepted-since-diverting`, four runs paid 31,200 to 35,300 with it, and 34,800 to 39,900 without. One of them dropped 24 payments with it, and none without.
Those are few runs, on a busy machine. But a short queue also loses packets without showing a delay, which undid [a cure nearby](shrinking-mtu-drops-accepted.md).

**Fix.** A holder that has left two requests unanswered is asked only at every third try. The lateness of its lane no longer delays a request. It stays so while its sub-blocks keep going missing.
Nobody is avoided while lanes are short of room. In 64 simulated seeds none had a refusal, a drop or a failover, against 24, 6 and 17. The slowest verdict at any validator fell from 2,559 to 862 ms.

**Cost.** The cure does not act during an overload. [The scorecard](statuses-flood-thin-links.md) was compared for three changes together.

**Tests.** `TestOneLinkThatLosesLargePacketsCostsNoRefusal` in `internal/lab/sim`, and the script.
