# `act submit` exited with 1 after its act had taken effect

> Area: answers.

**Found by** an independent test of the commands.

**How it showed.** With its output closed, `act submit` exited with 1, which its help does not list. A script that takes any failure for a no would issue the money again.

**Cause.** It returned the error of printing the result. The commands that pay already ignored that.

**Fix.** It ignores failures of its output, for every kind of act.

**Cost.** None.

**Test.** A new case of `TestSubmitTellsAnOldActThatExecutedFromOneThatDidNot`.
