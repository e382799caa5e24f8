# A restart's draft was refused while the nodes were reading their history back

> Area: answers.

**Found by** `TestRunbook`, on a starved machine. An independent test of storage had seen the same for 0.4 s after a start. It has no script.

**How it showed.** Some seconds after the nodes had been started again, the draft said that it could lose history, and offered `--give-up-history`. The nodes that stayed held every block.

**Cause.** Since [an earlier fix](restarted-archive-vouches-unread.md) a node vouches for nothing until it has read its history back. The draft could not tell that from a node that lacks the history.

**Fix.** The node says `unread`. A draft that would be refused asks such nodes again for up to two minutes. If that is not enough, its refusal says to try later.

**Cost.** A refusal can come two minutes later. The answer of `kestrel_epochs` has one more field.

**Test.** `TestADraftWaitsForANodeThatIsReadingItsHistoryBack` in `internal/cli`.
