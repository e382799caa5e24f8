# An error repeated a PIN

> Area: answers.

**Found by** an independent reading of the code.

**How it showed.** Given a `pkcs11:` URI where only a key's file will do, the error quoted it whole, with its `pin-value`.

**Cause.** A missing file's name was withheld only if it looked like a key or a token.

**Fix.** It is also withheld if it has a PIN.

**Cost.** None that is known. It was not timed.

**Test.** `TestAnErrorDoesNotRepeatAPIN`.
