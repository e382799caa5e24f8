# A laggard waited for a source whose TCP alone was blocked

> Area: halts.

**Found by** an independent check of clients' histories, as a lead. It has no script: only the tests below have shown it.

**How it showed.** A validator that had been behind for 20 s went on waiting for a source that could no longer send it history, although others could.

**Cause.** History comes over TCP, and statuses by datagram. So such a source seemed well, and only the timeout ended the wait. That grows for as long as the validator has been behind, up to 30 s.

**Fix.** The transport reports that the bulk connection has ended, which takes 1.5 s of silence. Until there is a new bulk connection, that peer is a source only if no other can be.
At first a new live connection cleared that mark too, although it carries no history.

**Cost.** A source whose connection breaks is left, where it used to be asked again once it was back. A source with which there has never been a bulk connection is not marked, and can [still meet the old timeout](../../docs/known-issues.md#load).

**Tests.** `TestASourceWithoutAConnectionIsLeftForOneThatHasOne` in `internal/protocol/catchup`, and `TestAStalledConnectionIsNotDownWhileDatagramsArrive` in `internal/transport/peer`.
