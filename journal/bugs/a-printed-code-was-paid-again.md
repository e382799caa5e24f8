# The README's wallet paid a printed code twice

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** The wallet in the SDK's README crashed after one scan, retried as that page said, and paid twice.

**Cause.** It saved the request. Each use of a printed code is a new purchase, so only the purchase names one use.

**Fix.** That wallet saves the purchase, and pays it again. The calls' comments say so. `kestrel pay` takes `--purchase` with a printed code.

**Cost.** A wallet must save the purchase before it pays.

**Test.** `TestOneUseOfAPrintedCodeCanBeRepeated`. The independent test's script runs the README's own text.
