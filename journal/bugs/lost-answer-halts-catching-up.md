# A majority stood still while its laggard waited for an answer that had been lost

> Area: halts.

**Found by** an independent test of the core under faults (`history/lost-answer-halts-catching-up`).

**How it showed.** One validator of three fell behind while its links dropped large packets. Another died, and the links were mended. Nothing was final for 13 to 20 s more.

**Cause.** A request for history waits as long as the validator has been behind, up to 30 s, because its own link may be thin. The answer had been lost with a connection. Datagrams kept the source from seeming dead, and nothing told the fetcher of the new connection.

**Fix.** The transport reports each new connection, and the fetcher then repeats its open request, as the forwarding of payments does.

**Cost.** One answer may be sent twice for each new connection.

**Test.** `TestARequestIsRepeatedOnANewConnectionToItsSource`.
