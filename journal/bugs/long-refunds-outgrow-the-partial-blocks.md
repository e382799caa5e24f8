# Lanes accepted more bytes of refunds than partial blocks carry

> Area: load.

**Found by** an independent test of the nodes' guards, as a suspicion beside [one source's long refunds](long-refunds-pass-the-limit-on-bytes.md).

**How it showed.** Three whole validators on the virtual clock got 60,000 refunds of 5.6 KB in 1.5 s, over 60 connections. They refused none, and dropped 53. No run of real processes has reached that rate, which takes links of over 1.3 Gbit/s.

**Cause.** A partial block takes 16 MiB. Admission goes by delays and counts payments, and a proposer that leaves sub-blocks out for their bytes causes no delay that it measures.

**Fix.** A lane counts the bytes beyond 512 of each payment that it has accepted, until that is in the chain or past its last slot. All lanes together get 32 MiB in equal shares, and half of a share is kept for payers who have none of it. A long payment beyond that is `overloaded`.
The same flood then had 48,669 executed, 11,331 refused and none dropped.

We did not weigh payments by their bytes in admission itself. Its rates are compared between validators, also with those of 0.4.0, which count payments.

**Cost.** Among 40 validators a lane can have 839 KB of that on its way, which is about 380 refunds with a proof of 2.7 KB, and half as many of one shop. The refusal comes after the signature check. A short payment pays two comparisons.

**Test.** `TestOneBlockCarriesAllTheLongRefundsThatLanesAccept`, in which lanes accepted 25,000 without the fix, and the block had 17,420. Also `TestALanesRoomForLongPaymentsIsSharedAndComesBack`.
