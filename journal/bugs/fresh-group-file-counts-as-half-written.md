# A group's fresh file leaked earlier webhooks, and withheld Ethereum's blocks

> Area: answers.

**Found by** the project's own tests, which [the fix for slowly written files](group-files-that-are-mended-or-slow.md) had forced to backdate their files.

**How it showed.** For a minute after a file was made or lost a member, the group heard of a newcomer's payments from before it joined, and a node refused the group's token every block with transfers.
Reading the code showed a third fault: a node read the file once a second, so a block could silently lack a new member's first deposit.

**Cause.** The doubt was about the whole file. Nothing remembered who had been a member, so any account might have been hidden.

**Fix.** The doubt is about accounts: only one that the group has lost in the last minute can be hidden. A node withholds only that account's transfers, and looks at the token's files for each block.
The index saves when each member joined, so a restart forgets nobody, and a backlog tells nobody of what came before it joined.
Asking the kernel whether the file is open for writing would have missed a script that appends line by line.

**Limits.** Those who join while the file is missing or faulty count as members since the fault began. A node that starts in the middle of a rewrite takes the file as it finds it.

**Cost.** Schema 10, with a row for each member of a group that has an endpoint. At a node, one `stat` for each group of a token that asks for a block. For a minute, that token can tell which blocks have a transfer of a member that has left.

**Test.** `TestAMemberThatJoinsAFreshFileIsToldOfNoEarlierPayment`, `TestANewcomerIsToldNothingEarlierBesideAMemberThatComesBack` and `TestAGroupIsRefusedOnlyTheBlocksOfAMemberThatItHasJustLost`.
