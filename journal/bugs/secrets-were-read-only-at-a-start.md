# A node's token and the database's password were read only at a start

> Area: halts.

**Found by** an independent test of the manual.

**How it showed.** An operator gave out new tokens, reloaded, and withdrew the old ones. That cut off a read node, a sliced node and the index. After a change of PostgreSQL's password, the index's new connections failed.

**Cause.** Both files were read once.

**Fix.** Each is read for every new connection, so there is no signal to forget. While the file is faulty the earlier secret serves, and a faulty token raises `KestrelFileRefused`. A start puts up with the same.
An independent test of the fix found that the password fell back to the one from the start, and not to the last. It also found a third such file: the index's own token, which can do everything, outlived its replacement. That is now read every second, and is void while its file is faulty.

**Tests.** `TestAServerShowsTheLastGoodTokenOfItsFile`, `TestANewPasswordNeedsNoRestart`, `TestTheOperatorsTokenEndsWithItsFile`, and the step "Replace a node's token" in `TestRunbook`.
