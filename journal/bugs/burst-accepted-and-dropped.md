# A burst of payments was accepted, and then dropped

> Area: load.

**Found by** an independent check of clients' histories: `history/burst-accepted-and-dropped`.

**How it showed.** With no fault, one client sent 3,000 payments at once to a validator on a link of 8 Mbit/s. It accepted nearly all, dropped 966, and gave 2,815 verdicts late. The other lanes refused their shoppers.

**Cause.** Admission limited a rate, by the delays that it measured. A lane that had seen no delay had no limit, and a burst is all inside before its first delay is heard of.

**Fix.** Each lane has a window for the payments that most validators have not acknowledged: 200, and what it has lately delivered in 300 ms and a round trip.
So it holds only what it has reason to believe can reach its block. A payment may now wait 500 ms for room instead of 250, so that the window can open for a load that is sudden but fits.

**Cost.** A burst is refused where it used to be gambled on. Of 4,500 at once on 20 Mbit/s the lane now takes about 600 to 1,400, where it took 1,500 to 3,300, and the client must send the rest again.
A sudden load waits outside for a few round trips, and in a distant lane a large one is partly refused although it would fit: `history/known-sudden-load-is-refused`.
The first refusals of an overload come after 500 ms, and later ones at once, as before.
Forged payments take room in the window until they have been checked. A link that needs over half a second for 200 payments can still lose part of a first burst.
When 13 of 40 validators became 80 ms slower at full load, one simulated seed had 7,240 needless refusals, against 5,343 before. Steady load, a rise and a rush were unchanged.

**Test.** `TestABurstIsAcceptedOnlyAsFarAsItCanReachItsBlock` and `TestTheWindowOpensBeforeASuddenLoadWithinCapacityIsRefused` in `internal/protocol/admission`.
