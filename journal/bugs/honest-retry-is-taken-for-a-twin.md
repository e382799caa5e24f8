# A retry of one Ethereum transfer was refused as a second payment

> Area: answers.

**Found by** an independent test of the fixes, before any release had it.

**How it showed.** viem estimated the gas and sent once. Its connection was reset, and its retry got `already known`, which it words as "Try increasing the nonce". The transfer executed, so an app that obeyed paid twice.

**Cause.** To catch [two equal payments](equal-transfers-merge.md), a node refused a repeat if the nonce had been asked for twice. But viem's estimate asks for it too.

**Fix.** That rule is gone. Waiting to see whether the first caller hangs up would still fail behind a proxy, or on a half-open connection.

**Cost.** Two equal payments without a nonce manager are one transfer again.

**Test.** `TestARetrySucceedsWhileTheFirstCallStillWaits`.
