# A file of settings that named another was accepted, and the other ignored

> Area: strangers.

**Found by** an independent test of the operator's tools: `operator/settings-file-names-another`.

**How it showed.** A node's file had `config = "other.toml"`, and that one had its `access`. The node served everyone.

**Cause.** Every flag counts as a setting, `config` too, but only one file is ever read.

**Fix.** That setting is refused, and so is a second `--config`, which likewise left one file out.

**Cost.** A node that was set up in either way does not start until its settings are in one file.

**Test.** `TestAFlagWinsOverTheEnvironmentAndThatOverTheFile` in `internal/cli`.
