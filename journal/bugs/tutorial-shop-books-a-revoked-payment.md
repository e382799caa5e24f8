# The tutorial's shop handed an order over after its payment was revoked

> Area: clients.

**Found by** a model's comparison of the documents with each other.

**How it showed.** In a test, a `payment.received` that came after its own `payment.revoked` was booked.

**Cause.** The shop ignored `sequence`, although the manual says that an old message can arrive late.

**Fix.** It keeps each payment's highest, and ignores lower ones.

**Cost.** One number for each payment.

**Test.** `sdk/typescript/test/tutorial.test.ts`.
