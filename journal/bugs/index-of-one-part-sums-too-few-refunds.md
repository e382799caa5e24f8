# An index of one part's payee summed too few of a split's refunds

**Found by** an independent test of the index.

**How it showed.** An index that held only a fee's account listed no refund of the sale, although the seller had given back 90.

**Cause.** It kept a split for any one party, but a refund only for the refund's own two.

**Fix.** An index keeps every refund of a payment that it keeps. One that holds only some accounts therefore looks up the originals of all refunds, as a whole index does. A database that 0.2.0 filled still lacks the earlier ones, until it is filled anew.

**Test.** `TestAnIndexOfOnePartKeepsAllRefundsOfTheSplit`.
