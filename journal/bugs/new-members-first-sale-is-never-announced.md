# A merchant's first sale got no webhook if it came just after the merchant joined its group

> Area: index.

**Found by** an independent test of the index.

**How it showed.** A script added a merchant to a group's file, and the merchant was paid 100 ms later. No message was ever made.

**Cause.** The folder was read once a second, and a new member was served only from then on. The gap lasted longer if another line had a mistake, and also opened while a file was rewritten in place.

**Fix.** The writer looks at the folder in each transaction, after the payments have arrived. While a file has a mistake, and for half a second after it appears or loses members, the group's endpoints get an open backlog and go on hearing of the known members. The backlog is then worked off for all members, without the messages that exist already. Pausing the whole group would have been simpler, but one typing error would have held up every merchant.

**Cost.** One listing of the folder and one `stat` for each group in every transaction. After a removal, the ends of holds and requests wait until that second's payments have been read again.

**Test.** `TestANewMembersFirstSaleIsAnnouncedHoweverSoonItComes` and `TestAMemberThatAFileHidForAWhileMissesNothingAndNobodyHearsTwice`.
