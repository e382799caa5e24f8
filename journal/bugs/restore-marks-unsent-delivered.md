# After a restore, webhooks that were never sent were marked delivered

> Area: index.

**Found by** an independent test of the index (`index/restore-marks-unsent-delivered`), and again with another trigger by one that followed its leads (`leads-clients/restore-after-a-revocation-loses-webhooks`).

**How it showed.** The database was restored under a running index while a shop's webhooks were in flight. Up to 96 of its 300 final payments never reached it, and were listed as delivered.

**Cause.** An attempt's result was booked by the message's sequence number. A restore wound the counter back, and the second reading of the chain gave those numbers to other payments.
The same winding back had two more effects. A payment that came again could get a lower number than its revocation, which tells a shop to ignore it. And provisional announcements were still sent from memory.

**Fix.** Nothing that a restore can repeat names a message any more. A result is booked by the message's id. Each new writer takes the counter up to the clock, in microseconds,
and drops what the couriers have queued.

**Cost.** Sequence numbers now have 16 digits, which JavaScript still holds exactly.

**Test.** `TestAfterARestoreOnlyWhatWasSentCountsAsDelivered`, `TestAfterARestoreAPaymentThatCameAgainOutranksItsRevocation` and `TestAfterARestoreNoProvisionalPaymentIsAnnouncedFromMemory`.
