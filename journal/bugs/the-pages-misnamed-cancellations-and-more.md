# The pages called a cancelled request expired, and misnamed other things

> Area: index.

**Found** by an independent test of the pages, in a browser.

| how it showed | cause | now |
|---|---|---|
| A cancelled request was "Expired unpaid". | The page ignored `cancelled`. | It says that the shop cancelled it. |
| A declined cancellation was headed "Cancelled request". | The kind's title named its success. | It is a declined cancellation, above the payments with its reference. |
| A payer with a part of its own split saw "this account → this account", and a loss under In. | Any leg to the account made it the payee. | The payee is named, and a loss is not incoming. |
| A tap with 0 left the till's earlier code up, and unwatched. | The watch ended before the new request was made. | It ends once the code is replaced. |
| A search that matched nothing did not say so, and an expired tap "may still arrive". | The page dropped `not_found`, and its `as_of`. | It says so. An id is called expired only by an index of all accounts and times, whose final time has passed it. |
| "signal timed out", "malformed", `cancel_request`, and one word for four changes to a home. | The programs' own words were passed on. | Each has plain words, and an id may be in capitals. |

**Tests.** The last four of `web/test/books.test.js`, and in `page.test.js` "the till goes on watching its code when a new request cannot be made" and "the till says in words that no node answered in time".
