# After a restart, the devnet's page called no node current

> Area: clients.

**How it showed.** The page said "No node is current" beside "7 of 7 current". After a stop of 3 s that lasted for 0.4 s, which misled us at first. After one of 45 s, the page was live only 8.7 s after the devnet was ready.

**Cause.** The feed and the till's client kept dialling while the devnet was down. We take it that Chromium delays a page's new WebSockets once many have failed.

**Fix.** The feed dials only while the devnet reports a current node, and an idle till closes its client while the devnet is out of reach. After the same stop, the page was live as soon as the devnet was ready. Each figure is of one run.

**Test.** "it opens no more sockets while it is disconnected", in `web/test/page.test.js`.
