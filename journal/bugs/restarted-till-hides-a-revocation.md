# A restarted till hid a revocation

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** A till showed a provisional 'paid' from a proposer that had just been cut off, and crashed. After its restart the tap got only "expired", in all three libraries.

**Cause.** A saved tap did not say what the shop had been shown.

**Fix.** A till is now one state machine for each purchase, which saves a receipt before it shows it. A decline, an expiry, a refusal or a lock in another partial block then brings the revocation first.
If the store fails, the shop is not shown the receipt, and waits for the final one.

| option | verdict |
|---|---|
| Begin every saved tap with a `resumed` event that takes back any provisional receipt | Built first, and removed. It needs no write, but a shop that follows the manual of 0.4.0 ignores it, and it does not say whether anything was revoked. |
| Call every saved tap revoked that is not paid | False for a tap that was never shown. |
| Save the receipt after showing it | A crash during the event hides the revocation. |
| **Save it first** | Chosen. |

A tap that 0.4.0 saved has no such mark. It is finished as before, without a revocation.

**Cost.** One synced write before a tap's first 'paid'. `TapFolder.Save` took 3.2 ms in the median of 200, and 28 ms at the 99th percentile, on ext4 in a busy virtual machine. No till's flash was tried.

**Test.** `client/testdata/taps.txt`, which all three libraries play, and `TestARestartedTillReportsARevocationBeforeWhatContradictsIt`.
