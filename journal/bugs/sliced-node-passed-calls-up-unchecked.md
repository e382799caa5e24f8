# A sliced node passed strangers' calls up unchecked, under its own token

> Area: strangers.

**Found** by independent tests of the guards and of sliced nodes.

- A request with 16,000 empty parts grew past 1 MiB when the node wrote it out again. The parent closed the connection that all callers share, and every send on it ended as `outcome_unknown`.
- A parent reads the payer's account before the signature if the token may see it. So about 16 forgeries through a node with an unlimited token gave what was left of any key's budget.

**Cause.** A table replaced the full node's handlers with a bare proxy, and so dropped their checks.

**Cure.** The handlers are the full node's, and ask a parent only where that would read its ledger. An end is verified first, and goes up without padding. A limited viewer's send is verified first, as is any during a probation. A list of parts in JSON has at most eight.

The same test found that a sliced node refused to follow an empty list of accounts: the filter had turned it into no list.

**Cost.** On a private network a send's signature is checked at the sliced node too.

The tests are in `internal/node/sliced/strangers_test.go`, and each failed before.
