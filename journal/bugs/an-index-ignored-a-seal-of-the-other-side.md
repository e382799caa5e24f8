# An index went on calling payments final after a fork's other side was sealed

> Area: index.

**Found** by an independent test of the operators' tools, by reading.

**Cause.** The index asks for the seal of each final block. It took a proof that another block was sealed in that place for one more reason why seals were late, and only named it in its status.

**Fix.** That proof begins a conflict, as a node's halt on a fork does. No lock of its own side lifts it until one of that side's blocks is sealed.

**Test.** `TestAnIndexAnswersNothingAboutMoneyOnceAForksOtherSideIsSealed`.

**Cost.** None without a fork. The proof is not saved, so after a start a lock of its own side lifts the conflict until a node shows the seal again.
