# A token was held to its address's connections

> Area: answers.

**Found by** an independent test of the API.

**How it showed.** A token with `--connections 1000` was refused at its 201st connection from one address, with the settings of `deploy/`.

**Cause.** Connections that had shown a token still counted against their address.

**Fix.** They count only against the token, and the node's total.

**Cost.** None that is known. It was not timed.

**Test.** `TestATokensConnectionsDoNotCountAgainstItsAddress`.
