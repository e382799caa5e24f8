# One address's refused connections closed everybody's

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** While one address held 512 refused connections and went on connecting, about 270 of 300 connections from another were closed without an answer.

**Cause.** When too many refused connections were open, the newest connection was closed, even if it had been admitted. Probes of health kept refused ones open for good.

**Fix.** Only a refused connection is closed, and each ends after its first answer, on every route.

**Cost.** None that is known. It was not timed.

**Test.** `TestRefusedConnectionsDoNotCloseAnAdmittedOne`.
