# The SDK printed the token of a mistyped URL

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-prints-the-token-of-a-mistyped-url`.

**How it showed.** `http://x:TOKEN@127.0.0.256:7400` gave "Invalid URL", followed by the whole of it. Of two URLs in one string, the second kept its token.

**Cause.** The SDK's own check accepts hosts that the platform refuses, and the platform's error quotes the URL. `redact` removed only the first token.

**Fix.** What opening a WebSocket throws is replaced by an error with the redacted URL, and `redact` removes every token.

**Cost.** None.

**Test.** "no error shows the token in a URL" in the SDK's `pay.test.ts`.
