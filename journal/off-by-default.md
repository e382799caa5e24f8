# Settings that are off by default

> Area: releases. Why four settings that have no entry of their own are off.

We read every setting of the validator, the read node and the index. Only two of those that are off by default said why in the code. Each now does, in `internal/cli`, and names its entry.
Four had no entry, because no trial lay behind them. These are the reasons, and none was measured.

| setting | it gains | it is off because | turn it on |
|---|---|---|---|
| `skip-past` | A new index is ready at once. | It then lacks earlier payments, and so cannot list or total them. | if its accounts have none, or no node has kept them |
| `webhooks-allow` | Webhooks can reach a private network. | Whoever may add an endpoint could then call any host there. | for just the networks of your own servers |
| `debug-listen` | A running node can be profiled. | That port has neither TLS nor tokens. | on a loopback address |
| `allow-no-anchor` | A new validator can run on a host with one disk. | The chain then waits for an operator after a power cut: [anchors](anchors.md). | only where no second volume can be had |
| `join` | A newcomer says `waiting to be added`. | A validator without a seat more likely has a wrong key or genesis, and should say so. | on a validator that is about to be added |
