# A new key was forbidden despite `not_before`

> Area: answers.

**Found by** an independent test of the API.

**How it showed.** A read node that was one partial block behind told a till that its key "was never added", with retry `never`. The call named the seq of the locked authorization.

**Cause.** Logins were judged before the handler, and only the handler waited for `not_before`.

**Fix.** The refusal of a login stands only once the node has the partial block that the call names. A read waits for it and is judged again. A subscription from a later cursor, and a query at an index, get `behind`.

**Cost.** Such a refusal waits until the node has caught up.

**Test.** `TestALoginIsJudgedOnlyOnceTheNodeHasWhatTheCallerHasSeen`, and for the index `TestAKeyReadsItsOwnAccountUntilItIsRevoked`.
