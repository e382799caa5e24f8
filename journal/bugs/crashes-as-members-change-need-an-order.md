# The chain needed an order if its processes crashed just as the members changed

> Area: halts.

**Found by** the simulator, and listed as a known issue of 0.2.0.

**How it showed.** Five validators became four, and all processes were killed before they had synced the new epoch. All came back with sound disks, and waited for `resume`.

**Cause.** A marker from an earlier epoch was void once members had changed. Another machine may have had the seat, and the new majority need not include any of its witnesses.

**Fix.** The marker counts if its process still voted in the round of the new epoch's base. Any later machine's fence lies above that round. So it has confirmed no block of the old epoch, and has had to find witnesses among the new members.

That does not help a validator which stopped in an earlier round. With four that become three, the other machine's witnesses can be just the removed one and the one that is down.

**Cost.** None.

**Test.** `TestCrashesJustAsTheMembersChangeNeedNoOrder`.
