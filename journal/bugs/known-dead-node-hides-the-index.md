# A dead node keeps a command from asking the index

> Area: answers.

**Found by** a review of the commands.

**How it shows.** One node has pruned a purchase, and another is down. `kestrel receipt` uses up its timeout and exits with 5, although its index has the payment. `pay` has the same code.

**Cause.** The library calls a purchase pruned only once every node has, since the dead one may be an archive with the proof. The commands ask the index only after that.

**Tried.** Giving the index its own time after the timeout changed nothing: the last error is the dead node's. Asking it after any timeout would let its unproven word answer for payments that the nodes still hold. The wait gives no wrong answer, so we left it.

**Fix.** A command that is given an index sets `Config.HasIndex`, and so ends its round once the nodes in reach have said `pruned`.

**Test.** `TestADeadNodeDoesNotKeepACommandFromAskingTheIndex`.
