# A postponed move kept its first date

> Area: index.

**Found** by an independent test of [the fix that let dates decide](a-seen-edit-overruled-its-date.md).

**How it showed.** A move was dated ahead, and postponed or called off while the index was stopped or paused, or after its backup. The index came back after the first date.
The old group's 5 sales since then waited for a `member_since`. The new group's status asked for a `member_until`, which no true date satisfied.
The new tests found worse: a leaver's line that was deleted unseen, before its date, still counted until that date, so the group heard of sales that were not its own.

**Cause.** A stay that lies ahead is saved like any other. Once its date had passed, `narrow` took it for something that was known to have happened, and began the unseen window there.

**Fix.** `history.rescheduled` (internal/index/database/stays.go) runs first. A date that is read before it comes is saved with a mark, in the column for its seq. If the window began before it and the lines no longer have it, it was only a plan.
A line that now ends later or never goes on with its stay, and a later start replaces the planned one. A deleted line or a cleared start is an undated edit, and leaves a doubt from the window's start.
A `member_until` at the very start of a doubt removes it, which says that the stay never began.

**Options.** To drop all that lies beyond the stored block is shorter. But a newcomer's line may have been deleted after its date, and its sales would be lost in silence.
My first try had no mark, and took any mere time after the stored block for a plan. An index that is behind has seen later edits, and one story in 600 lost a sale so.
One that is cut off dates what it sees by a mere time too, which `TestARestartOfAnIndexThatIsCutOffKeepsTheDateOfAGroupsEdit` caught.

**Tests.** The stories of `TestAGroupHearsOfItsMembersSalesAndNoOthersWhateverBefallsItsFileAndIndex` now postpone, advance and call off moves. Four of its 45 seeds failed without the fix.
So did the four cases of `TestADateThatIsChangedUnseenBeforeItComes`.

**Cost.** To bring a member back by clearing its `member_until`, in a stop that began before that date, looks like calling off its move. The group then hears of the absence's sales. The manual asks for a line for each stay.
Likewise a planned newcomer's line that is deleted after its date, and added again with a later one in the same stop, looks postponed. The schema is unchanged.
No index can see edits that undo each other while it is stopped, as `TestKnownIssueAMemberThatLeavesAndIsPutBackWithinOneStopHasStayed` shows.
