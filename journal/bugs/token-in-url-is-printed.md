# A token in a node's URL was printed by the commands and in a read node's log

> Area: strangers.

**Found by** an independent test of hostile input: `input/token-in-url-is-printed`.

**How it showed.** `kestrel status` printed `http://x:TOKEN@host` even when all was well, every command did so when a node was down, and a read node logged it when it refused such a seed.

**Cause.** URLs were quoted as they were given.

**Fix.** `access.Redact` takes the user and password out of a text. The error with which any command ends goes through it, as do the URLs that the commands list, and the complaint about a seed.

**Cost.** None.

**Test.** `TestATokenInAURLIsNotRepeated` in `internal/cli`.

A later test found the token still printed for a URL without its scheme. `TestNoSpellingOfAURLShowsItsToken` holds that too.
