# An edit that the index saw overruled its date

> Area: index.

**Found** by an independent test of the clients and the index, with a fuzzer of edits and faults. It was the third round of bugs in who belonged to a group when.

| trigger | what the groups heard |
|---|---|
| A move was saved 70 s before its date. | The old group missed 36 of 42 sales, and the new one got all 42. |
| A dated move was saved at the end of a 12 s pause of the index. | The 3 sales of the pause went to the wrong group. |
| A member left again while PostgreSQL was being restored. | The group got the 5 sales of its earlier, dated absence. |

By reading, tokens changed a minute before a move's date, a date that came late brought none of the sales since, and a member that was removed during a long stop and put back just after it counted as having stayed.

**Cause.** Four functions each knew a part of the rule: one replayed seen edits, one applied dates "where the list knows no better", one made doubts and one settled them. Their order decided the result, and what the index saw came first.
A file with a date ahead counted as faulty, which dated its newcomers from the fault's start.

**Fix.** `history.read` (internal/index/database/stays.go) is one pure function from an account's stays, its lines and a window to its new stays. A date always counts. The window serves only for undated ends: it is one moment if the edit was seen, and leaves a doubt otherwise.
A start, a restore and a pause of over two seconds are all just wider windows. The log keeps whole readings in place of four kinds of edit, with the last one that was saved, which a restored database meets first.
A file may be dated ahead, and `access` works out its members again when a date comes. A date in the past widens the endpoint's backlog, if the account has had a payment since.

**Options.** To take the later of the seen moment and the date mends the first two rows, and leaves the order of four functions as it was. To keep no history, and ask the file each time, forgets a leaver whose line is deleted.

**Tests.** `TestAGroupHearsOfItsMembersSalesAndNoOthersWhateverBefallsItsFileAndIndex` plays random edits (undated, dated, ahead) and faults (mistakes, pauses, stops, restores, lag) against the operator's intent. It has 45 seeds, and passed 1,500 once.
Its first run failed on a line that was added and removed within one stop. That leaves no trace, so the stories leave it out. Four staged tests are beside it, and `TestAMoveThatIsDatedAheadCountsFromItsVeryTime` is for tokens.

**Cost.** A `member_since` in the past now brings up to a day of messages, and the group's ends of holds and requests wait for them. The bound is there because a backlog reads everybody's payments.
A request that ended before a late date was read is not announced, since the index has stopped watching it. Messages that were sent before a late `member_until` cannot be taken back.
