# The explorer kept an unfinished list for a final block

> Area: index.

**Found by** an independent test of the clients: `clients/explorer-keeps-an-unfinished-list-for-a-final-block`.

**How it showed.** A block's page said "final" and "5 payments", and listed one, until it was reloaded.

**Cause.** The page asked for the block and its payments at once, and stopped refreshing when the block was final. The list could be the older answer.

**Fix.** It asks for the payments after the block, and refreshes until all that it shows is final.

**Cost.** The page takes one more round trip.

**Test.** "a block's page does not stop at a list from before the block was final" in web/test/explorer.test.js.
