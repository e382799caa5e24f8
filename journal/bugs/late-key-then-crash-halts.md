# A key that came a moment late cost a validator its proof, and one crash then halted the chain

> Area: halts.

**Found by** an independent test of the epochs: `epochs/late-key-then-crash-halts`.

**How it showed.** One validator of three got its new key two seconds after the act, and another had crashed. The two that were left had never stopped, and finalized nothing.

**Cause.** A validator distrusted its disk the moment it lacked its seat's key, because another machine might be using that. A stop of the process carries the same risk, and is forgiven for 15 s.

**Fix.** The same rule now serves both. If the key comes within 15 s of a majority's last word that the old epoch had not ended, the disk stays proven, and the validator rejoins. Any stand-in is [known to its witnesses](known-moved-and-back.md).
After that it waits like one that was [stopped for as long](known-majority-waits-after-stop.md).

**Cost.** None.

**Test.** `TestAKeyThatComesLateIsForgivenForAsLongAsAStop` and `TestAKeyThatComesLateFromAStandInLeavesTheDiskOld` in `internal/protocol/consensus`.
