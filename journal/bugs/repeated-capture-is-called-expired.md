# A repeated capture was called expired, although it had been made

> Area: clients.

**Since version 5** a declined capture is safe: see [fences](../fences.md).

**Found by** an independent test of the clients.

**How it showed.** A till sent a capture and died. Its repeat read the hold just before that executed, and then its link stalled for 13 s. It was told that the capture had expired, and that paying afresh was safe.
Steps, releases and changes of keys did the same.

**Cause.** Each call signs its own purchase, and passed that one's expiry on. It is [an earlier mistake](an-attempt-was-taken-for-its-request.md) again.

**Fix.** A capture reads the hold again after any no. If no other call has made it, a decline or denial stands, and an expired attempt is signed afresh. After three expiries the call is undecided, since another's attempt may still be on its way.
For that reason a decline is never safe to pay afresh: a second test lifted a freeze just after one, and the first call's attempt took the money.
The command warns of that, but still exits with 3. It cannot tell whether there was an earlier run, so with 5 a script would retry a frozen account's capture for ever.
A change of keys that expires is undecided at once: signing it afresh could undo a later one. One that its own earlier call overtakes is signed again if the keys are as it would leave them.

**Cost.** A declined or denied capture takes 100 ms longer, and reads the hold once more. A change of keys that has truly expired exits with 5, and not 4.

**Test.** `TestADeclinedCaptureIsNotSafeToPayAfresh`, `TestARepeatedCaptureGetsTheFirstReceiptWhateverBecomesOfItsOwnAttempt` and `TestAnExpiredAttemptLeavesACaptureOrAChangeOfKeysUndecided`, and their like in the SDK.
