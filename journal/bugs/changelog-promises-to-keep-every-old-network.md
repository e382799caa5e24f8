# The changelog promised that any network of 4e16650 could be kept

> Area: answers.

**Found by** an independent test of the operator's tools, by reading, and then repeated by hand with both builds.

**How it showed.** After a change of validators on 4e16650, this build refused the folder. It called a signed act of that kind "malformed: it waives an unknown check".

**Cause.** Fixes have added fields to the acts that begin epochs, so that they name their branch. The [refusal of the folder](upgrade-calls-sound-folders-damaged.md) is deliberate and clear, but the changelog's first lines left it out.

**Fix.** The changelog says which networks can be kept, and how to find out beforehand. An act's file that does not decode is said to be damaged or of another build, with what to do.
Such networks still cannot be upgraded. Every node and client would have to take acts that name no branch, which is what those fixes ended.

**Cost.** None.

**Test.** `TestAChangeOfValidatorsInAnEarlierFormIsRefusedWithAdvice` in `internal/state/actfile`.
