# A sub-block of an overruled restart entered the chain that had overruled it

> Area: finality.

**Found by** the simulator's `storm-half-sent-disks`, in seed 2153, once half-sent restarts met lost disks. It has not been shown on real processes.

**How it showed.** A restart into epoch 8 had begun among three validators, and the other four overruled it. One of the three was emptied, and joined the four. It was still linked to another of the three, which had yet to hear of that, and proposed its sub-block.
The payment was signed and in time, so no balance was wrong. But that lane's marks went by the other chain's rounds, and a high one in the chain would hold the lane up until the rounds had reached it.

**Cause.** The overruling act began epoch 8 too. A mark names only the epoch's number, and those validators had the same keys in both.

**Fix.** The command drafts an act that begins the epoch after the one that it overrules. The chain then has no epoch of the restart's number, and refuses all that was signed there.

**What is left.** An act that an earlier build has drafted, ordinary changes that reach the restart's number, and a restarted side that changes its validators can each still give two branches one number. Only marks that name their branch would cure that.

**Cost.** Overruling uses up one more epoch.

**Since then.** Forced restarts and overruling were removed, and with them both tests of this bug. Each case above began with a restart that a minority had forced. Every validator that a restart keeps must now consent to it, and by our reading two branches with one number take a [fork](../../docs/recovery.md#a-fork).
Marks still do not name their branch, and no test stages a sub-block that crosses between the sides of a fork.
