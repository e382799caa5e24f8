# The manual brought a withdrawn token back

> Area: strangers.

**Found** by an independent test of a newcomer's set-up. The step "Withdraw a token" edited only the file in `/etc/kestrel`. The next "Give out tokens" copied the working file over that, and the token worked again. The step also dropped every holder whose name contained the same words.

**Fix.** It edits the file that is handed out, by the whole name, and installs that.

**Test.** The runbook's test follows the step, and then compares the two files.
