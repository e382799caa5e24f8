# A WebSocket that opened before its token was listed stayed a stranger's

> Area: answers.

**Found by** a reading of the node's API.

**How it showed.** A client connected to a private node with a new token, just before the node read its access file again. Its reads were `unauthorized` for as long as that connection lasted.

**Cause.** A WebSocket's rights are fixed when it opens. Only a change to a token that was already listed closed it.

**Fix.** The node closes such a socket after its next message, and the client reconnects.

**Cost.** One look-up for each message of a socket with an unknown token.

**Test.** `TestAWebSocketThatOpenedBeforeItsTokenWasListedDoesNotStayAStrangers`.
