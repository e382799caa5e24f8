# One lying node made an issuer issue twice

> Area: clients.

**Found by** an independent test of seals.

**How it showed.** `act submit` called it safe to draft again an issue that had taken effect, although the honest node had said that its version was used.

**Cause.** The client remembered that some node had called the version unused, but not which. So a liar could second itself.

**Fix.** In both libraries, "too late" and "lost" need two different nodes, and are never said once any node has called the version used. A client with one URL still asks its node twice.

**Cost.** A client with several URLs of which only one answers cannot learn that an act is late.

**Test.** `TestOneOfTwoNodesCannotCallAnActLate`, `TestAnActIsNotLateOnceANodeHasCalledItsVersionUsed`, and the SDK's `submission.test.ts`.
