# A laggard waited up to 30 s for an answer that was not on its way

> Area: halts.

**Found by** [the simulator](../simulating-forks.md), in seed 1697 of `storm-half-sent-faults` at the time. It has no script.

**How it showed.** A validator that had been stopped for 14 s took as long again to catch up. One answer had been lost without the end of a connection.
Over TCP the same happens if a source's bulk connection is blocked from the start.

**Cause.** A request waits for as long as the validator has been behind, because its own link may be thin. That held even if the link was plainly idle.

**Fix.** An answer that is slow to pass a link holds up its sender's statuses. So a source whose statuses have met no queue is left after 3 s, as one that seems dead is.
If its answer comes after all, and before any other's, the laggard returns to it and waits twice as long from then on.
Each source that is left so doubles the 3 s until the laggard is level. Without that, a slow source that was the only one was asked anew for ever, which `TestAChainResumesThatWaitsForAValidatorOnASlowLink` showed.

**Cost.** A source that needs over 3 s for an answer although its link has no queue, as with heavy loss, causes a needless request to another.
One that has begun to send a snapshot keeps the long timeout, because another might make the laggard begin again. We know of no way to lose its answer without [a new connection](lost-answer-halts-catching-up.md).

**Tests.** `TestALaggardAsksAnotherIfNothingIsOnItsWay` and `TestALaggardWaitsForAnAnswerThatHoldsUpItsSourcesStatuses` in `internal/protocol/catchup`.
