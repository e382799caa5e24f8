# An undated edit of a group stopped the whole index, and some messages went by the present members

> Area: index.

**Found** by independent tests of the index and of an upgrade from 0.4.0.

**How it showed.**

- An index that found an undated edit which it had not seen stopped for all its users. 0.4.0 allows such edits, and a removal that 0.4.0 had seen looked like one.
- In a group without members, such an edit was guessed at, and the endpoint heard of a sale from before its merchant joined.
- After a dated move, the new group got `request.paid` for an earlier order, and the old one never got an earlier `hold.expired`.
- An endpoint that was loaded into a filled database heard of a newcomer's past, and not of a leaver's.

**Cause.** Each kind of message had its own test of membership. A stay was forgotten once the database had passed its end, although a backlog or an expiry could still reach into it. An empty list looked like none.

**Fix.** A group's list keeps its ended stays, and `audience.at` alone says whose endpoints hear of anything. An unseen, undated edit makes a *doubtful* stay, from where the database left off to when the index read the file.
Its messages are made as usual, but into the table `withheld`. When the line is dated, each is sent or deleted. The status names only the lines for which something waits, so an edit with no payment in its span needs no date.

Reading the span again as a backlog lost: it would repeat the other members' messages once those have been deleted, and would need the payments kept from a drop.

**Cost.** A row for each departure, while its group has an endpoint. A program that adds merchants without dates while the index is down gets their sales of that span only once somebody dates the lines.
The upper end of a doubt is by the index's own clock. A group that is empty at the upgrade from 0.4.0 has its first edit counted as 0.4.0 did.

**Tests.** `TestOnlyWhatAnUnseenEditLeavesInDoubtWaitsForItsDate`, `TestAGroupHearsOfEachEndOnlyWithinADatedStay`, `TestAnEndpointThatIsLoadedLaterGoesByTheDatesOfItsGroup`.
