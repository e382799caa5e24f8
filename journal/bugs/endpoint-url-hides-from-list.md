# An endpoint's URL could put terminal commands before the operator

> Area: strangers.

**Found by** an independent test of the index (`index/endpoint-url-hides-from-list`).

**How it showed.** Escapes after a `#` erased a thief's row from `kestrel webhook list`.

**Cause.** `url.Parse` allows control characters in a fragment, and the list printed URLs as they were.

**Fix.** The index refuses a URL with any character that cannot be printed, and the list escapes those in older rows.

**Cost.** None.

**Test.** `TestAURLThatATerminalWouldActOnIsRefused`.
