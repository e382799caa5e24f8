# A test of a draft's warning failed on a starved machine

> Area: tests.

**Found by** a run at idle priority, in which `TestADraftWarnsWhenNoMajorityIsReadyAndShowsAnOverride` failed once.

**How it showed.** If the test's process is stopped for 3.2 s after every 30 ms, it fails in three runs of three: the draft sees none of the validators as ready. A hundredth of a core, evenly given, did not show it.

**Cause.** The test ran on the real clock. A client gives a node 3 s to connect and 1.5 s to answer, and the draft rightly warns of a validator that has not.

**Fix.** The test runs on the virtual clock, with the same commands and assertions. For that, a command takes its dialer from its context.

**Cost.** None. The other tests in `internal/cli` are still on the real clock, and `onVirtualClock` is there for them.

**Test.** The same one, which passes three runs of three under those stops.
