# An index of one part's payee summed too few of a split's refunds

> Area: index.

**Found by** an independent test of the index.

**How it showed.** An index that held only a fee's account listed no refund of the sale, although the seller had given back 90.

**Cause.** It kept a split for any one party, but a refund only for the refund's own two.

**Fix.** Such a payment has `refunds_incomplete`, and the commands say so. Keeping every refund of a kept payment was tried first, and failed: an index with `--accounts` is sent only its own accounts' payments, and on a private network may read no others. Answering `not_held` would have kept a platform from refunding its own fee.

**Cost.** Such a split must be refunded through another index.

**Test.** `TestAnIndexSaysIfItMayLackRefundsOfASplit`.
