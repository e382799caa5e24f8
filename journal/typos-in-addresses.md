# Typos in addresses

> Area: clients. Where the commands print checksums, and when they ask before paying.

**Problem.** `key show --json` printed an address in lower case, which has no checksum. With one digit changed, `pay` sent 250.00 to an account that nobody owns. A request's URI has its payee in lower case too.

| option | why, or why not |
|---|---|
| Refuse lower case. | Every receipt, request and Ethereum tool has it, and scripts pass those on. |
| Print checksums in all JSON. | This was our first plan. But the SDK refuses capitals in a receipt or a request, and programs compare addresses with `===`. A saved `pay --json` would no longer verify. |
| Print the checksum where an address is first handed out: `key new` and `key show`. Tables and CSV files had it already. | Chosen. A script that compares that address with a receipt's must now put it in lower case. |
| Ask about every unused payee. | Each new shop would train people to say yes. A right checksum already rules out a typo. |
| Ask about an unused payee without a checksum, at a terminal. | Chosen. It costs one more connection and one call for each batch of such payees, and nothing in a script or with a checksum. |

"Unused" means that it owns nothing, so an account that was emptied is asked about too. So is any that a private node will not speak of.
The question shows the address in lower case, since a checksum that was computed from a typo would vouch for it.

**Later,** scripts came to be [refused](bugs/a-script-paid-a-mistyped-address.md) where a terminal is asked.

**Tests.** `TestAKeysAddressHasItsChecksumInJSON` and `TestNoMoneyGoesUnconfirmedToAnUnusedAddressWithoutAChecksum`.
