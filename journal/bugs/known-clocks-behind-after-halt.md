# After a long halt, validators with slow clocks and the survivor waited for each other

> Area: halts.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-clocks-behind-after-halt`.

**How it showed.** Two validators of three returned after a halt of more than `max-clock-jump`, with clocks that were an hour behind. All were in touch, and nothing became final.

**Cause.** They did not believe the survivor's time, which was too far beyond both their clocks and the last block. The survivor kept it, was elected, and proposed blocks that they refused.

**Fix.** A validator gives up a time that no majority would believe, and rejoins. The chain then makes an ordinary cold start, as if the survivor had rebooted too.

**Cost.** Chain time is then behind, by as much as the clocks that the majority needed, and the clock alert says so.

**Test.** `TestSurvivorsGiveUpATimeThatNoMajorityWouldBelieve` in `internal/protocol/consensus`.
