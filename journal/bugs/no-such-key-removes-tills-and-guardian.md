# A revocation answered "no such key", yet removed a till and the guardian

> Area: answers.

**Found by** an independent test of version 4's origins, before their release.

**How it showed.** A laptop revoked itself, which keeps what it has added. The owner then revoked it too. `key revoke` exited with 2 and printed no list, but the laptop's till, mandate and guardian were gone.

**Cause.** Both libraries reported a failure whenever the named key was absent, whatever went with it.

**Fix.** For an absent key they first read the origins, to learn what descends from it. If any of that is gone afterwards, or the keys cannot be read then, the call succeeds, and the command goes on to print the list. Comparing the keys alone would let somebody else's revocation pass a mistyped key off as revoked.

**Test.** `TestRevokingAnAbsentKeySucceedsOnlyIfSomethingGoesWithIt`, and the SDK's test of the same name.

**Cost.** The revocation of an absent key reads the origins, and the keys once more if it has descendants.
