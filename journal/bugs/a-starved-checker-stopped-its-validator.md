# A starved checker of signatures stopped its whole validator

> Area: load.

**Found** in the runs for the figures. Near one machine's capacity, 2 of 18 runs of forty validators dropped accepted payments without a fault, and one had 983 late verdicts.

**Cause.** A backlog of signatures was checked on threads of a lower priority. A busy machine starves those, and Go waits for every thread whenever it collects garbage. A starved thread also keeps one of the process's few processors.
So the whole validator stood still, for up to 900 ms. Both drops that [a trace](../overloads-that-end.md#the-untraced-drops) caught were of a lane that had accepted payments before such a step, and sent them only after their last slot. Shedding had no part in either, but the stops made equal validators shed.

**Fix.** All checks run at the ordinary priority. One worker is still kept for what is urgent.

**Cost.** Far beyond one machine's capacity, the slowest verdict took 1.0 to 1.4 s in place of 0.9 to 1.1. More payments became final.

**Test.** `TestABacklogIsCheckedAtTheOrdinaryPriority`.
