# More mistyped URLs showed their token

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-prints-the-token-of-a-url-with-one-slash`.

**How it showed.** The SDK's errors quoted the token of `http:/x:TOKEN@host`, and an index's token that had a second line. Without the `@`, the commands did too.

**Cause.** Four patterns, in Go and TypeScript, each removed a token from the spellings that someone had thought of. Other URLs went on to parsers and resolvers, whose errors quote them.

**Fix.** One rule, in `internal/redact` and the SDK's `url.ts`, keeps only what is known to be harmless: what follows the last `@`, up to any colon but a port's, and without anything in the form of our tokens. A URL that shows a sign of a token outside its password is refused before it is used, as is an index's token with a line break.

**Cost.** A URL's path or query can no longer hold `@` or a token, and errors show it only up to a colon there. A token of the operator's own making that is given as the host's name cannot be recognised.

**Test.** Both clients are tested against the spellings in internal/lab/retrytest/urls.txt.
