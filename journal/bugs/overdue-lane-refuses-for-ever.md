# One burst made a lane refuse half of its payments for good

> Area: load.

**Found by** an independent test of [the fix for thin links](known-thin-links.md), which caused it: `history/overdue-lane-refuses-for-ever`. No release had it.

**How it showed.** Five validators were in two regions 90 ms apart, with one down in each. After one burst, a lane refused about half of 100 payments a second as `cut_off`, until the run ended.

**Cause.** A lane waits for a majority's acknowledgement, but allowed only for the median round trip to the living. Here that was a neighbour's, so an acknowledgement seemed overdue on every beat.
Such a false alarm should only hold payments. But a lane that has just refused refuses at once, and each of those refusals renewed that state.

**Fix.** The wait is measured beyond the round trip to the farthest member of the nearest majority. And a refusal for an overdue acknowledgement does not prolong the refusing.

**Cost.** While validators are down and the majority needs a distant one, a lane notices a cut later, by the difference between the two round trips.

**Tests.** `TestAnAcknowledgementIsDueByTheRoundTripToAMajority` in `internal/protocol/health`, and `TestFalseAlarmsDoNotKeepALaneRefusing` in `internal/protocol/admission`.
