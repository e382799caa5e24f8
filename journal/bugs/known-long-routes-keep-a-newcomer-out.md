# Long routes keep a new validator out for a minute

> Area: halts.

**Found by** an independent test of long routes.

**How it showed.** With round trips of 300 ms, replacing a validator took 61 s in three runs, and once gave up after 120 s. With 200 ms it takes 2 to 4 s.

**Cause,** by reading. A lane calls the newcomer before it accepts the act. That call outlasts the lane's hold of 400 ms, and its result lapses before the client tries again.

**Open.** No cure has been tried, and no test shows it yet.
