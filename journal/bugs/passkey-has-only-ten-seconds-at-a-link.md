# A passkey had only ten seconds at a link

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** A user who took 13 s was told that a link with a week to run had expired.

**Cause.** Purchases that the libraries prepare lived for 10 s, counted from before the prompt.

**Fix.** For a P-256 key, uses of printed codes, captures and changes of keys live for 50 s. An attempt at a link lives for 20, because [a decline must outwait it](a-decline-left-an-earlier-attempt-alive.md). A payout's rows keep 10 s, because their expiry tells which chain they were signed for.

**Cost.** Such a purchase that never gets in takes 50 s to expire.

**Test.** `TestAUserHasTimeForEveryKindOfPrompt` in `client`, and the SDK's `p256.test.ts`.
