# Lanes refuse with room to spare when all delays grow by 100 ms

> Area: load.

**Found by** an independent check of clients' records: `history/known-longer-route-refuses`. It was [eased later](../mending-the-brakes.md).

**How it showed.** 320 of 1,950 sends were refused as `overloaded`.

**Cause.** `Peer.lateness` measures against the quickest heartbeat of the last one to two seconds. Until that is forgotten, a longer route reads as a queue. A payment is held for half a second at most.

**Attempts.** The figures are sums over ten simulated seeds, with five validators at 300 payments a second and a fault of 5 s.

| | refusals | late verdicts | on uplinks of 0.4 Mbit/s: drops, late verdicts |
|---|---|---|---|
| unchanged | 12,186 | 0 | 713, 1,292 |
| remember the quickest heartbeat for a fifth as long | 539 | 0 | 783, 1,398 |
| forget it once the delay has stayed within 5 ms for 180 ms, without a loss | 4,068 | 211 | 627, 1,263 |

The first would also take a standing queue for distance. The second cut the refusals of real processes to 67, but lanes then accepted payments whose verdicts were late.
[A refusal is the lesser harm](full-link-taken-for-longer-route.md), so neither was kept. The first has not had a full scorecard.

**Test.** `TestWhatBrakingCannotHelpGetsHardlyAPaymentRefused` in internal/lab/sim allows one refusal in twenty purchases.
