# Keeping shops apart at one index, and saying why it does not follow

> Area: clients. Tokens keep each shop to its own accounts, a new route is closed by default, and the index says why it does not follow.

**The problem.** An independent review ran the runbook as a payment processor would. An index that had been given a token for closed nodes served every payment
to anyone, and its one token managed every shop's webhooks, so it could not be offered to merchants. Closing a read node also stopped the index, which
logged nothing and advised an archive. The runbook and the alerts did not mention the index at all.

The options below were weighed on paper, and only the chosen ones were built.

**Where the check goes.** An index for each shop, with `--accounts`, already worked, but costs a process and a database a shop. A proxy can filter paths,
but cannot tell whose payment an id names. A check in each handler fails open when someone adds a route and forgets. So all routes are in one table, each with its audience,
and one gate stands in front of them. The zero audience is tokens for all accounts, and the zero grant is no accounts. A route that is opened to shops
must still keep to its grant, which no type enforces. Instead the test reads the table, and fails until every route has a trial with another shop's token.
Ten checks were then removed one at a time, and a route was added: the test failed for all eleven.

**What a token without accounts means.** Reading it as "all" would have been shorter. But the nodes' access file has the same form and lists shops, and an operator who
gave it to the index would have made each shop an administrator. So "all" is spelt out. For the same reason a node refuses a token with accounts, and does not ignore the limit.

**Forbidden or not found.** An address is no secret, so asking about another's is `forbidden`. Another's payment or endpoint is `not_found`, because an id
can be computed from a request and a payer, and `forbidden` would say that it was paid.

**What is not hidden.** A node shows the whole chain to every client, and a shop needs a node to refund. Tokens therefore protect the convenient copy, and not the data.

**The true reason.** `Client.Follow` moves between nodes by itself, and told its caller only that it was stale. The index guessed at the cause. Probing the nodes separately
would have been another guess, since a node can answer a status and refuse a subscription. Now the client reports why it left each node, and the status and the log both give that.
At first "this node lacks the history" was made to wrap `ErrReset`, so that the index could recognise it. That error can come out of `Follow` when its context ends,
where a shop would have taken it for a gap, so it is translated only for the report.

**The explorer's balance.** The index could add up an account's totals, but lacks the opening balances, and with `--skip-past` the past. The page could ask a node, but a closed
node would need a second token. So the index asks its own node, at most 50 times a second, so that visitors cannot use up the calls that it needs to follow.
Lists get each payment's refunded sum from one more query for each 200 rows. Its cost was not measured.

**The devnet's traffic** could have started with the devnet. That would disturb scripts, and fill the disk of a devnet that nobody watches. It runs while a page says that it is open.
