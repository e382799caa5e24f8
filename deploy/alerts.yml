# Prometheus alert rules. They expect each node's /metrics to be scraped every 15 s or less,
# under the jobs kestrel-validator, kestrel-reader and kestrel-index. The first needs only your own validators.
# docs/operating.md says what to do, and alerts_test.yml tests each rule. Prometheus needs settings like these:
#
#   global: {scrape_interval: 15s}
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: kestrel-validator
#       static_configs: [{targets: [v0.example.com:9740]}]
#     - job_name: kestrel-reader  # with the archives and sliced nodes
#       static_configs: [{targets: [r0.example.com:9740]}]
#     - job_name: kestrel-index  # With tls-cert, add scheme: https and tls_config: {ca_file: ca.crt}.
#       authorization: {credentials_file: staff.token}
#       static_configs: [{targets: [127.0.0.1:7600]}]
groups:
  - name: kestrel-chain
    rules:
      # This looks for a sign of life, a block higher than any seen a minute ago, and fires without one.
      # A rule that looked for a sign of a halt would go quiet when the last validator's series vanished.
      # A successor puts the blocks' numbers back, so a validator that is current is a sign of life too.
      - alert: KestrelChainHalted
        expr: |
          absent(
            max(kestrel_final_block{job="kestrel-validator"})
            > (max(max_over_time(kestrel_final_block{job="kestrel-validator"}[1h] offset 1m)) or vector(0))
            or kestrel_rpc_ready{job="kestrel-validator"} == 1
          )
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No validator is finalizing blocks, or none can be reached."}
      # The count of targets stands in while no validator reports the chain's.
      - record: kestrel:validators
        expr: max(kestrel_validators) or count(up{job="kestrel-validator"})
      # The second half is for small networks: three of four are 75%, but only just a majority.
      - alert: KestrelMajorityAtRisk
        expr: |
          (max(kestrel_live_peers) + 1 or vector(0)) < max(kestrel:validators) * 0.7
          or (
            max(kestrel_live_peers) + 1 <= floor(max(kestrel:validators) / 2) + 1
            and max(kestrel_live_peers) + 1 < max(kestrel:validators)
          )
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Under 70% of the validators are in touch and can vote, or one more failure would halt the chain."}
      - alert: KestrelSealingPaused
        expr: quantile(0.5, kestrel_unsealed_blocks{job="kestrel-validator"}) > 120
        labels: {severity: page}
        annotations: {summary: "Blocks are final, but none has been sealed for a minute."}
      - alert: KestrelChainForked
        expr: max(kestrel_forked) > 0
        labels: {severity: page}
        annotations: {summary: "Two majorities locked different chains. Nodes have halted, and the operators must end the chain and begin a successor."}
      - alert: KestrelChainForkedEarlier
        expr: max(delta(kestrel_past_forks{job="kestrel-validator"}[1h])) > 0
        labels: {severity: page}
        annotations: {summary: "Two majorities locked different chains before the validators last changed. Final payments may be lost."}
      # Evidence is kept for ever, so this pages for an hour after each new piece. The second half is for a count that a new disk has reset.
      - alert: KestrelValidatorLied
        expr: |
          max(
            (kestrel_evidence unless kestrel_evidence <= max_over_time(kestrel_evidence[1d] offset 1h))
            or max_over_time((kestrel_evidence > kestrel_evidence offset 1m > kestrel_evidence offset 3m)[1h:1m])
          ) > 0
        labels: {severity: page}
        annotations: {summary: "A validator signed two conflicting things. Its key may be stolen, or in use twice."}
      - alert: KestrelMostClocksWrong
        expr: |
          count(kestrel_clock_error_seconds > 1) > count(kestrel_clock_error_seconds) / 2
          or count(kestrel_clock_error_seconds < -1) > count(kestrel_clock_error_seconds) / 2
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Most validators' clocks differ from chain time in the same direction. Chain time itself may be wrong."}
      - alert: KestrelPaymentsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_payment_wait_seconds_bucket{level="provisional"}[5m]))) > 0.3
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over 1% of payments take more than 300 ms to show as paid."}
      - alert: KestrelFinalitySlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_payment_wait_seconds_bucket{level="final"}[5m]))) > 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over 1% of payments take more than a second to become final."}
      - alert: KestrelRefusingPayments
        expr: sum(rate(kestrel_rpc_errors_total{reason="overloaded"}[1m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Payments are being refused for lack of capacity."}
      - alert: KestrelFrequentFailovers
        expr: sum(increase(kestrel_failovers_total[10m])) > 10
        labels: {severity: ticket}
        annotations: {summary: "Proposers keep failing to finish their blocks."}
      - alert: KestrelRevocations
        expr: max(increase(kestrel_revoked_partials_total[10m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Provisional payments were revoked, so some validators were cut off."}

  - name: kestrel-node
    rules:
      - alert: KestrelNodeDown
        expr: up{job=~"kestrel-.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      # Each validator judges every other. One that is cut off blames them all, so it takes
      # most of those that are current. During a halt none is, and then any one's word counts.
      - alert: KestrelValidatorUnhealthy
        expr: |
          count by (peer, address, state) (kestrel_peer_state{state!="healthy"} and on (instance) kestrel_rpc_ready == 1)
            > scalar(count(kestrel_rpc_ready{job="kestrel-validator"} == 1)) / 2
          or count by (peer, address, state) (kestrel_peer_state{state!="healthy"}) unless on () kestrel_rpc_ready{job="kestrel-validator"} == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Validator {{ $labels.peer }} at {{ $labels.address }} is {{ $labels.state }}, according to {{ $value }} others."}
      - alert: KestrelLinkBroken
        expr: |
          (kestrel_peer_up == 0 and on (instance) kestrel_rpc_ready == 1)
          and on (peer) avg by (peer) (kestrel_peer_up) >= 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is out of touch with validator {{ $labels.peer }}, which most others can reach."}
      - alert: KestrelReaderCutOff
        expr: kestrel_relay_links == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has no link to any node. Its log says why each seed failed."}
      - alert: KestrelProcessPaused
        expr: increase(kestrel_paused_seconds_total[10m]) > 2
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been standing still. Its host may be short of CPU or memory."}
      - alert: KestrelDiskHung
        expr: kestrel_disk_latest_sync_seconds > 10
        labels: {severity: page}
        annotations: {summary: "A sync on {{ $labels.instance }} has taken over 10 s. It can neither vote nor keep the chain meanwhile."}
      - alert: KestrelNodeStale
        expr: avg_over_time(kestrel_rpc_ready[5m]) < 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is often not current. Its /readyz says why."}
      - alert: KestrelClockWrong
        expr: abs(kestrel_clock_error_seconds) > 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value | humanize }} s from chain time."}
      - alert: KestrelRejoinBlocked
        expr: kestrel_rejoin_witnesses_missing > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has restarted, and may not vote until it hears from {{ $value }} more validators. Its log names them."}
      - alert: KestrelColdStart
        expr: max by (reason) (kestrel_rejoin_wait{reason!~"no_majority|witnesses_absent"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "All validators are in touch, and the chain waits for its operators ({{ $labels.reason }}). See docs/recovery.md."}
      # After a start, reading a long history back takes hours.
      - alert: KestrelHistoryMissing
        expr: |
          kestrel_missing_blocks > 0 and delta(kestrel_missing_blocks[15m]) >= 0
          unless (kestrel_missing_blocks == 1 and kestrel_history_checked == 0)
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks old blocks and is not getting them. Replace no other disk."}
      - alert: KestrelHistoryLost
        expr: kestrel_lost_blocks > min_over_time(kestrel_lost_blocks[1d])
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has given up signed payments that no validator has. Keep every old disk."}
      - alert: KestrelHistoryUnchecked
        expr: kestrel_history_checked == 0
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not finished reading its history back for a day, and counts as no holder."}
      - alert: KestrelBucketBehind
        expr: kestrel_bucket_overdue_seconds > 1800 or increase(kestrel_bucket_failures_total[1h]) > 3
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The bucket of {{ $labels.instance }} is failing or behind. Disks grow until it works."}
      - alert: KestrelDiskSlow
        expr: histogram_quantile(0.99, rate(kestrel_disk_sync_seconds_bucket{job="kestrel-validator"}[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Syncs on {{ $labels.instance }} take over 50 ms, which makes its votes late."}
      - alert: KestrelDiskFilling
        expr: predict_linear(kestrel_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a day."}
      - alert: KestrelFalseData
        expr: increase(kestrel_rejected_messages_total[10m]) > 0 or increase(kestrel_relay_lies_total[10m]) > 0 or increase(kestrel_relay_false_outcomes_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Another node sent {{ $labels.instance }} false data. The log names it."}
      - alert: KestrelCertificateExpiring
        expr: kestrel_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} has less than 14 days left."}
      - alert: KestrelFileRefused
        expr: kestrel_refused_settings > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses its access file, a group, its token or its certificate. The log names the line."}
      - alert: KestrelOutOfFiles
        expr: process_open_fds{job=~"kestrel-.*"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running out of file descriptors."}

  # Shops cannot refund, and hear of no payments by webhook, while their index is down or behind.
  - name: kestrel-index
    rules:
      - alert: KestrelIndexDown
        expr: up{job="kestrel-index"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The index {{ $labels.instance }} does not answer, or refuses the token of Prometheus."}
      # The value is +Inf until the index has caught up once, so this also sees one that starts and cannot follow.
      - alert: KestrelIndexBehind
        expr: kestrel_index_behind_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The index {{ $labels.instance }} is behind the chain. Its log and its status say why."}
      - alert: KestrelWebhooksAbandoned
        expr: increase(kestrel_index_webhook_attempts_total{state="failed"}[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The index {{ $labels.instance }} has given up on some webhooks. Only a replay sends them again."}
