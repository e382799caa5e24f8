# Letting a person see a revocation

> Area: clients. Letting a person see a revocation.

The devnet's page has to show a block being kept and a block being revoked. Keeping is easy: kill or pause the
proposer after its second part, and a successor finishes the block. Revoking is not. A proposer shows a partial block only
once a second validator has voted for it, so cutting off the proposer alone takes nothing back. Two must be cut off, the
rest must still be a majority, and the page must be listening on the minority's side. That needs five validators, so
a devnet's default went from four to five. `bench` keeps four.

The page could have followed every node, and drawn each branch. I chose to have it behave as a shop does: one subscription,
and a move with its cursor when the node goes stale. The revocation on the screen is then the very event that a shop
would get. The page tells the server which node it follows, and the server cuts off the proposer, the validator that feeds that
node, and their read nodes. On the page that revoked two or three partial blocks, with 5 validators and with 40.

Blocks come twice a second, and a row that scrolls that fast cannot be clicked or tabbed through. So the columns
stay put and are overwritten in turn. A struck block still lasts only about five seconds there, so it is also copied beside the buttons.
(That put the numbers out of order, and was [changed later](explorer.md).)

The traffic does not use `internal/lab/load`, which has a fixed length and reports at its end. It has its own small loop, which had two faults
that the page's chart of waits gave away. It kept sending to a killed validator's closed connection, which made a p99 of 2.1 s
out of a failover that costs far less. And it closed its client while still following, in the belief that a `Follow` is independent: it is,
until its first move to another node. From then on every wait read "never", while throughput looked fine. The browser test now checks that
waits are still measured after a cut-off.

For the report's plots I took `gonum/plot`, which draws SVG without a browser, so one drawing serves the page and the documents.
It brings fonts: the program grew from 39 to 48 MB, and each process spends 0.6 ms and 184 kB on it at its start.
