# Uplinks that flap in turn stall the healthy two of three validators

**Still open.** No cure has been tried.

**Found by** an independent check of clients' histories: `history/flapping-uplinks-in-turn-stall-three`.

**How it shows.** Three validators carry 900 payments a second. The proposer's uplink falls to 0.2 Mbit/s three times in 3 s, then the next proposer's, and so on.
In 2 to 4 episodes of 15, nothing is final for 1.5 to 2.2 s. The healthy lanes give up to 470 late verdicts, and drop up to 16 payments. Complete cuts do no such harm.

**Likely cause.** Each validator that was [choked](choked-proposer-stalls-chain.md) rests for 10 s. Once both others rest, the third has no fit successor, and keeps its turn.

**What to try.** Without a fit successor, name one that only rests. Or end the rest once a majority acknowledges that lane in time again.

**Test.** The script, which is expected to fail, by chance.
