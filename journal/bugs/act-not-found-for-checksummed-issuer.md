# `kestrel_act` denied an executed issue if the address had its checksum

> Area: answers.

**Found by** an independent test of the ledger: `ledger/act-not-found-for-checksummed-issuer`.

**How it showed.** With the issuer's address as Kestrel prints it, the answer was `not_found`, which after the deadline means that another act may be signed.

**Cause.** Any text was looked up as a subject, and one that no act can have is for ever at version 0.

**Fix.** The subject is parsed. An address may have any of its forms, and anything else gets `invalid_params`.

**Cost.** None.

**Test.** `TestOnlyWhatAnActCanChangeIsASubject` in `chain`, and `TestAnActIsFoundUnderEitherSpellingOfItsIssuer` in `internal/cli`.
