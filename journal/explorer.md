# An explorer, and blocks in order

> Area: clients. The index serves the explorer, and moving lists hold still under the pointer.

The devnet's page could look up one payment at a node, but a shop needs lists: an account's history, a day's totals, an order by its reference.
Only an index can answer those, so the index serves the explorer.

**Plain modules, and polling.** A framework would have needed a build step, or a generated bundle in the repository, for seven views of tables. The explorer uses
the devnet page's helpers and colours instead. It polls the index's ordinary queries once a second. Subscribing at a node would be faster, but
the page would then need a second address, and could show a payment that its own links could not find yet.

**Lists that move.** The devnet's page used to overwrite its columns in turn, like a heart monitor, because a row that shifts twice a second cannot be clicked.
The price was that block numbers read out of order. Both pages now keep the order, and hold still under the pointer or the keyboard's focus.
A touch screen has no pointer, so there a tap can still land on a neighbour.

**What screenshots showed, and no test did.** Ids were shortened to their two ends, as addresses are. But an id starts with its expiry and ends with a fixed suffix,
so every payment in a list read `0x6b3c…706179`. They now show their first 14 digits. On a phone, the till's second button squeezed the amount to "4.5", and
an address wrapped by one character.

**The QR code** comes from uqr, one ES module with no dependencies. I also looked at qrcode-generator, whose module is 52 kB against 27 kB, and whose package has no licence file to copy.
The browser test takes a screenshot in the dark theme, decodes it with another library, and pays what it read from the command line.

**The page's wallet does not use the SDK**, for want of a build step. It has the same signer interface, keeps its WebCrypto key in IndexedDB, and is checked against the same vectors.
