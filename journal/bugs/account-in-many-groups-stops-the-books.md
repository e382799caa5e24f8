# One account in many groups stopped the books of all

> Area: index.

**Found by** an independent test of the index.

**How it showed.** On PostgreSQL, with one account in 90 groups, every group's totals answered `behind` for good.

**Cause.** A label joins the names of an account's groups, and two labels are in the key of `flows`, which may have 2,704 bytes.

**Fix.** A label of over 500 bytes is stored there by its hash. Schema 9 has books with such a label counted again.

**Cost.** The migration counts those books again.

**Test.** `TestAnAccountInManyGroupsIsCountedInEach`.
