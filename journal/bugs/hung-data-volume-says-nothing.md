# A node on a hung data volume logged nothing, and did not stop

> Area: halts.

**Found by** an independent test of the core, for the anchor's volume. The data's had the same fault.

**How it showed.** A start on a frozen volume logged no line, and SIGTERM did nothing, during a start or later.

**Cause.** A node watches its disk only once that is open, and a stop waits to close it.

**Fix.** While a node starts or stops, it touches and syncs its data folder once a second. After 2 s without an answer it logs that, and after 8 s a stop does without the volume, and exits with 1.
A plain limit on the time would have cut short the loading or closing of a large ledger on a sound disk.

**Cost.** Such a stop is a crash, which every start allows for. The kernel may keep the ended process until the volume answers. `/readyz` still does not answer during a start.

**Test.** `TestAVolumeThatHangsIsLoggedAndKeepsNoNodeFromStopping` in `internal/node/daemon`.
