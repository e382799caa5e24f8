# A restart waited for a new key that never ran

> Area: halts.

**Found by** an independent test of recovery.

**How it showed.** Four healthy validators of five stood for good.

**Cause.** The first order of the epoch needed every member.

**Fix.** While all the validators that kept their keys show that the epoch has had no leader, they are enough. Demanding the consent of new keys was rejected, because one with an empty disk cannot give it.

**Cost.** None. A kept key that is lost before the first block still ends the chain.

**Test.** `TestARestartBeginsAlthoughItsNewKeyNeverRuns`.
