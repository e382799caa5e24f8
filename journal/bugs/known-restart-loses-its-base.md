# One lost disk stranded a restart

> Area: halts.

**Found by** the simulator, in one of 3,200 fresh seeds of `storm-restart-seats`.

**How it showed.** The restart's base was an unlocked partial block that only its proposer held. All consented, that validator went back to an old disk, and the restart was sent. Nothing was ever locked again, and no validator said why.

**Cause.** Once it has waited for 15 minutes, a validator may consent without holding the base, and fetches it afterwards. So the base must have reached nobody else for that long. A restart that has been sent cannot be cancelled.

**Not fixed, and no fix was tried.** Nothing final is lost. Whether the chain can then be exported to a successor was not tested.

**Cost.** None.

**Test.** None: [restarts were deleted](../deleting-restarts.md).
