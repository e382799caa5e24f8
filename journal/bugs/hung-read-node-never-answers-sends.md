# A read node whose loop was stuck answered no send

> Area: answers.

**Found by** an independent check of clients' histories: `history/hung-read-node-never-answers-sends`. It is the twin of [a validator's bug](stuck-loop-holds-sends-for-ever.md).

**How it showed.** A read node's syncs hung under load, until its store took no more writes. About 280 sends then had no answer until the disk came back, up to 13 s later.

**Cause.** The deadline was kept by the loop that it should have guarded against. Only that loop expired the payments that had been passed up, and their answers waited behind the stream.

**Fix.** Each link expires its own payments. After a second in one step of its loop the node refuses as `cut_off`. After 10 s it closes its links upwards, on which it used to hold a follower's place for good.

Two more calls could wait for ever, on a validator's loop. Ethereum's pending nonce now falls back on the chain's after a second, and a request for consent stops waiting when its caller does.

**Cost.** A read node that spends over a second on one step for another reason, such as loading a snapshot, refuses meanwhile, and after 10 s must link again.

**Tests.** `TestAReadNodeThatIsStuckAnswersItsSendsAndGivesUpItsPlace` in `internal/node/relay`, and `TestNoRequestWaitsForRoomInTheQueueOfALoopThatIsStuck` in `internal/node/validator`.
