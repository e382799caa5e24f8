# Uplinks that flap in turn stalled the healthy two of three validators

> Area: load.

**Found by** an independent check of clients' histories: `history/flapping-uplinks-in-turn-stall-three`.

**How it showed.** Three validators carried 900 payments a second. The proposer's uplink fell to 0.2 Mbit/s three times in 3 s, then the next proposer's, and so on.
In 2 to 4 episodes of 15, nothing was final for 1.5 to 2.2 s. The healthy lanes gave up to 470 late verdicts, and dropped up to 16 payments. Complete cuts did no such harm.

**Cause.** Only a proposer that found itself [choked](choked-proposer-stalls-chain.md) rested. One that was deposed for its silence, or as a candidate, still called itself fit.
Once the two others rested from their own episodes, it was the only successor, and got the turn back in each pause of its fault. It then named itself.
Its lost heartbeats had meanwhile made the network count as unsteady, so the others gave it 700 ms each time.

**Fix.** Each validator remembers for 10 s whom a failover has replaced, and does not name that one. It would rather keep the turn, unless it is leaving or slow, or the epoch ends.
The same faults on the virtual clock gave 9 gaps of over 1.1 s in 120 episodes before, the longest of 1.9 s. Afterwards the longest of 240 was 670 ms.
The script then held in ten runs of ten, on busy processors, with longest gaps of 1.2 to 1.3 s.

**Not taken.** To name a resting successor, or to end a rest early, gives the turn to exactly those that may fail again.
To let no single peer of three make the network unsteady changed none of these figures once the fix was in.

**Cost.** A validator that was replaced through no fault of its own has no turn for 10 s. Its lane works as before. No message has changed.

**Test.** `TestAProposerThatHasJustFailedIsPassedOverForAWhile` in `internal/protocol/consensus`. `TestAProposerThatLeavesHandsOverToOneThatHasJustFailed` guards the exception.
