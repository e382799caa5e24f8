# A refund said "Refunded" and moved nothing, if its reference was not UTF-8

> Area: clients.

**Found by** an independent test of the clients: `leads-clients/refund-with-non-utf8-reference-moves-nothing`.

**How it showed.** Two refunds with different names in a legacy encoding both exited with 0, and only one was paid.

**Cause.** The flag parser replaces each invalid byte with U+FFFD, so both names became one, and the check of the reference saw valid text. Files' names were altered too.

**Fix.** Every command refuses an argument or a `KESTREL_` variable that is not UTF-8, before parsing.

**Cost.** A file whose name is not UTF-8 cannot be named. Before, another file was used in its place.

**Test.** `TestTextThatIsNotUTF8IsRefusedAndNeverAltered`.
