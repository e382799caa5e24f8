# kestrel pay died of a closed pipe after paying

> Area: clients.

**Found by** an independent test of the clients: `clients/pay-dies-of-a-closed-pipe`.

**How it showed.** `kestrel pay … | grep -q paid` moved the money and ended with 141.

**Cause.** The command ignored errors in printing, but a Go program is killed by SIGPIPE before a write to its standard output returns.

**Fix.** `pay`, `refund`, `receipt`, `paid` and `act submit` ignore that signal.

**Cost.** None.

**Test.** `TestPayOutlivesAClosedPipe`.
