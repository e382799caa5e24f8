# A client that offered its subprotocols on two lines was refused as too old

> Area: answers.

**Found by** an independent test of [refusing old programs](../refusing-old-programs.md).

**How it showed.** A client offered the compact encoding and JSON in two header lines, as HTTP allows, and got `this client is too old`.

**Cause.** The node read only the first line, which is all that 0.1.0 offers.

**Fix.** It joins the lines.

**Cost.** None that is known. It was not timed.

**Test.** `TestSubprotocolsOnSeveralLinesCountAsOneList`.
