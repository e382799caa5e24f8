# `key list` hung in a halt

> Area: answers.

**Found by** a review of the commands.

**How it showed.** With all validators paused, `kestrel key list` was still silent after 80 s. The other reading commands that we tried all ended, most of them within 31 s.

**Cause.** Reading keys needs the chain's time, for which the library waits as long as its context allows. The command set no deadline.

**Fix.** It waits 30 s, as `governance` and `frozen` do, and then exits with 6.

**Cost.** It no longer outlasts a longer halt.

**Test.** `TestKeyListOutlastsAShortHaltAndGivesUpInALongOne`.
