# `key retire` destroyed a key that a handover still needed

> Area: halts.

**Found by** an independent test of seals.

**How it showed.** In epoch 16, a validator with a new disk retired its old key, and sealing never resumed.

**Cause.** The node listed only its first eight incomplete handovers, and the command looked only for that of the latest epoch. Nor was a vote for a handover synced.

**Fix.** The node lists all, and the command refuses while any that an earlier key of the seat must sign lacks its vote. The vote is synced at once.

**Cost.** Retiring a key waits for the handovers, and each takes one more sync.

**Test.** `TestAKeyIsNotRetiredBeforeItsHandover`.
