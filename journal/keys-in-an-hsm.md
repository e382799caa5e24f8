# Keys in an HSM

> Area: releases. PKCS #11 for programs that are linked statically.

Operators', issuers' and compliance keys were hex in files. A licensed firm must keep such keys in hardware, whose common interface is a PKCS #11 library.
But the released programs are linked statically, so that they run in an empty image, and such a program cannot safely load a vendor's library. Only the last option was built.

| option | |
|---|---|
| Link `kestrel` and `kestreld` dynamically | every node would depend on the host's C library, for the sake of a few commands |
| Run OpenSC's `pkcs11-tool` | another package to install, and a login for each signature |
| Speak p11-kit's protocol to its server | another package too, and a client of that protocol to keep |
| **A third small program, `kestrel-pkcs11`** | chosen. OpenSSH does the same. It is built reproducibly with the others, and a vendor's crash ends only it |

A key is named by its URI wherever its file was, and a file may hold the URI. So no command gained a flag, and the runbook's commands work unchanged.
Every signature is verified before use, since a token can hold halves of two keys under one label. A PIN is tried once, because the client's retries could otherwise lock the token.

Acts are signed only with Ed25519, which some HSMs lack. P-256 for acts would change the protocol, and was left out.
