# A saved use of a code missed its private fence

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** At a private node, `kestrel pay CODE --purchase FILE` was declined as `overtaken` for 90 s after any decline at that code.

**Cause.** The command built the use itself, and read the fence without the payer's key. It also went by an unproven time.

**Fix.** It calls `PurchaseFor`, and reads with the key.

**Cost.** A login at a private node.

**Test.** `TestCommandsReadPrivateAccountsWithTheKeysThatTheyAreGiven`.
