# Waits for seals shut out tills

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** Three addresses that waited for a far seal made a node refuse every `kestrel_request` as `overloaded`.

**Cause.** Each wait held one of 4,096 goroutines for 30 s. They were sized for waits of 1.5 s, and shared by connection, so one address could take most of the reserve too.

**Fix.** A wait for a seal takes a seat in the waiting room, and no goroutine. The last quarter of the goroutines is kept from sources that hold 32, and the last eighth from those that hold four, so filling them takes over 140 addresses. The same holds for Ethereum's calls.

**Cost.** A source with many calls is refused earlier at a busy node.

**Test.** `TestWaitsForSealsLeaveRoomForATill` and `TestOneSourceCannotTakeTheLastQuarterOfTheGoroutines`.
