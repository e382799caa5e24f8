# A stranger's backlogs starved a shop that resumed

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** One address opened 200 subscriptions a second from seq 1. A shop that resumed from its cursor got only stale heartbeats for a minute.

**Cause.** Turns to read a backlog were queued by subscription, and not by caller.

**Fix.** A source has only as many places in each of the two queues as there are turns. Its other subscriptions wait behind those.

**Cost.** One source with many subscriptions catches up more slowly.

**Test.** `TestOneCallersBacklogsDoNotQueueAheadOfAnothers`.
