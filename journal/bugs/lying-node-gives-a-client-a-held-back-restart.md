# One node that lied could stop a client with a restart that was held back

> Area: clients.

**Found by** looking for [the read nodes' mistake](lying-neighbour-gives-a-read-node-a-held-back-restart.md) elsewhere, and shown by `epochs/lying-node-gives-a-client-a-held-back-restart`.

**How it showed.** A wallet listed a liar and two current validators. The liar put a restart that had come too late among its `proofs`. The wallet then took the running chain for an abandoned one, and could not learn that its payment was final.

**Cause.** Only the nodes kept such a restart from clients. The clients took any true proof, and with it a base that may never have been locked.

**Fix.** `kestrel_epochs` gives a certificate of the restart's epoch as `beginning`, and holds back any restart for which it has none. The Go and TypeScript clients refuse proofs that end with a restart and lack that.
A read node that got the restart from the operators asks its neighbours for the certificate.

**Cost.** A new client could not follow a restart through a node of an earlier build, [at first](new-client-ignores-an-old-nodes-restart.md). A node that was abandoned before the restart began tells its clients only once it has met a node with the certificate. Until then it is merely stale, which [was not enough for an index](index-vouches-beside-a-node-abandoned-before-the-beginning.md).

**Test.** `TestAClientTakesNoRestartThatNothingShowsToHaveBegun` in `client`, its namesake in the SDK's `follow.test.ts`, and `TestAReaderThatHasARestartFromTheOperatorsIsSentItsBeginning` in `internal/node/relay`.
