# A start from an increment left sliced nodes with a gap

> Area: answers.

**Found by** an independent test of restarts, before any release had it.

**How it showed.** Two read nodes and the sliced node below them lost power together. The sliced node reset its subscribers and dropped its history, in three cuts of three.

**Cause.** A node knows the homes only from where it has started. That had been its checkpoint, and was now its last increment, about a second back. A sliced node loses up to ten seconds in a power cut.

**Fix.** Each increment also has the moves since the one before, so a start knows the homes since its checkpoint again. As before, a checkpoint of the last few seconds still leaves a gap.

**Cost.** 60 bytes for each move.

**Test.** `TestAStartFromIncrementsKnowsTheHomesSinceItsCheckpoint`.
