# One false seq ended all of a client's reads

> Area: clients.

**Found by** an independent test of seals.

**How it showed.** After one balance with a huge `as_of.seq`, every honest node was behind for good.

**Cause.** A read must reflect all earlier ones, and that floor rose on one node's word and never fell. An answer's `account` and `level` were passed on unchecked too.

**Fix.** Both libraries also keep the floor that proofs support. They go back to it when a current node is over 100 partial blocks short of an unproven one, and a smaller lie passes within ten seconds.
A floor for each node was rejected, since balances could then go backwards at an ordinary failover. A result takes its account and level from the question.

**Cost.** None that is known. It was not timed.

**Test.** `TestOneFalseSeqDoesNotEndAClientsReads` and `TestNoAlteredMemberOfAnAnswerIsBelieved`; `answers.test.ts` and `alterations.test.ts` in the SDK.
