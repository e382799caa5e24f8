# A wait that began while both parents were stale stayed with the wrong one

> Area: answers.

**Found by** an independent record of clients' requests.

**How it showed.** Both parents of a sliced node lost the chain, and only one came back. Waits with `while_stale` ended 7 to 8 s after the node had their blocks as final.

**Cause.** The node decided once, before it asked, whether another parent kept up. If none did, the wait stayed where it was.

**Fix.** Such a wait looks four times a second whether its parent trails while another is current, and then begins again with the time that it has left.

**Test.** `TestAWaitThatBeginsWhileAllParentsAreCutOffGoesToTheFirstThatReturns`.
