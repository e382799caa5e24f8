# Not waiting for what is silent

> Area: clients. Logs drop lines, dials overlap, and probes try the work that they stand for.

Several faults had one shape: we had tested a neighbour that refuses, and not one that says nothing. Each was shown with real processes. None of the choices below was timed.

**Logs.** With full log pipes, three validators in turn took over as proposer and froze as they logged that. `/livez` said 200.

- Taking the logging out of the loops would leave the next line to do it again.
- A non-blocking standard error is shared with other processes, and does nothing for a file on a hung disk.
- So `monitor.LogQueue` stands before the writer. It holds 1 MiB, drops the newest lines, and counts them. The first lines of a trouble say most.

A stopping service waits a second for its log, and as long for its last error. The cost is that a crash can lose lines that were still queued.

**Dials.** Go gives a silent name server 5 s, and our greeting has 3 s. pgx gave a silent host 10 s, which is all that a query has. Every retry began at the silent one again.

- Longer deadlines would slow every failover, and still pay the 5 s each time.
- Keeping earlier answers does nothing for a command that has just started.
- So `dial.Race` overlaps the attempts, and begins with the last winner. It serves a name's addresses, PostgreSQL's hosts, and a read node's questions to its seeds.

Names went to the system's resolver first, since it may know more than DNS. After 250 ms each server of `resolv.conf` was asked as well, and only a success from those counted.
The SDK did the same in Node. That [overruled the system](bugs/look-ups-overruled-the-system.md), and is gone. A structural test keeps other dials out. The Go library's `Index` still uses `http.DefaultClient`, which is its program's to configure.
Backfill still asks one seed at a time: it has a deadline for each, shuns slow ones, and holds up no payment.

**Probes.** `/livez` fails when one step of a node's main loop has lasted a minute. A shorter limit could restart a read node for ever while it loads a large snapshot.
The index's `/readyz` runs a query on the pool that serves users. Its `/livez` ignores the database, which no restart of the index would mend.

**Bad signatures.** A connection that had sent over 500 a second had its good payments refused unchecked: 4 of 40 at a gateway. That rule is gone, and now 0 of 40 are.
The source's ordinary rate bounds the checks, so by default one source can cause 5,000 a second where it could cause 500. All clients of a proxy are still one source.
