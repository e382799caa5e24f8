# One shop's token could stop the index for all

> Area: strangers.

**Found by** an independent test of the index (`index/one-shop-stops-the-index`).

**How it showed.** A shop added 2,000 endpoints and paid itself 1,000 times. The transaction could never finish, and was tried again for ever.

**Cause.** Nothing bounded an account's endpoints, and a transaction's size counted payments but not their messages.

**Fix.** An account may have 8 endpoints, and a transaction counts both.

**Cost.** That limit.

**Test.** `TestAnAccountHasOnlyAFewEndpoints`.
