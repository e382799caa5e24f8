# Idle connections made validators exit for want of files

> Area: strangers.

**Found by** an independent test of hostile input: `input/idle-connections-kill-node-by-file-limit`.

**How it showed.** With the kernel's default of 4,096 open files, as many idle connections made a validator's next sync fail.

**Cause.** The limit of 16,000 connections ignored the process's limit on files, and the private ports had no limit at all.

**Fix.** At its start a node lowers the limit to leave 2,500 files, or three quarters of a smaller limit, and logs that. A private port keeps its 32 newest connections.

**Cost.** With 4,096 files a node takes 1,596 connections.

**Test.** `TestConnectionsLeaveFilesForTheStore` in `internal/node/rpc`, and `TestAPrivatePortKeepsOnlyItsNewestConnections` in `internal/node/daemon`.
