# Tests of alerts.yml. Run them with 'scripts/test alerts', or 'promtool test rules deploy/alerts_test.yml'.
# Every rule needs a case in which it fires, and one in which it stays quiet.
#
# Samples are 15 s apart unless a test says otherwise. "0+30x20" counts from 0 in 20 steps of 30, and
# "1x20" repeats a value as often. "stale" ends a series, as Prometheus does when a scrape fails.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a total outage pages, and keeps paging
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="v0"}', values: 1x20 0x400}
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v0"}', values: 100+30x20 stale}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v0"}', values: 0x20 stale}
      # A read node that still answers must not hide it.
      - {series: 'kestrel_final_block{job="kestrel-reader", instance="r0"}', values: 0+1x420}
    alert_rule_test:
      - {eval_time: 45s, alertname: KestrelChainHalted}
      - {eval_time: 5m, alertname: KestrelChainHalted}
      - {eval_time: 5m, alertname: KestrelMajorityAtRisk}
      - eval_time: 6m
        alertname: KestrelChainHalted
        exp_alerts: &halted
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No validator is finalizing blocks, or none can be reached."}
      - {eval_time: 100m, alertname: KestrelChainHalted, exp_alerts: *halted}
      - eval_time: 7m
        alertname: KestrelMajorityAtRisk
        exp_alerts: &atRisk
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Under 70% of the validators are in touch and can vote, or one more failure would halt the chain."}

  - name: a Prometheus that scrapes no validator pages
    interval: 15s
    alert_rule_test:
      - {eval_time: 1m, alertname: KestrelChainHalted, exp_alerts: *halted}

  - name: a halt pages until there is a new block, even while a validator catches up
    interval: 15s
    input_series:
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v0"}', values: 0+30x20 600x39 630+30x10}
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v1"}', values: 0+10x70}
    alert_rule_test:
      - {eval_time: 5m45s, alertname: KestrelChainHalted}
      - {eval_time: 6m30s, alertname: KestrelChainHalted, exp_alerts: *halted}
      - {eval_time: 14m, alertname: KestrelChainHalted, exp_alerts: *halted}
      - {eval_time: 15m30s, alertname: KestrelChainHalted}

  - name: a chain that was restarted from an earlier block is not halted, until it is
    interval: 15s
    input_series:
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="lost"}', values: 5000+30x10 stale}
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v0"}', values: 100x19 130+30x19 700x20}
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v0"}', values: 0x19 1x19 0x20}
    alert_rule_test:
      - {eval_time: 4m30s, alertname: KestrelChainHalted, exp_alerts: *halted}
      - {eval_time: 8m, alertname: KestrelChainHalted}
      - {eval_time: 11m, alertname: KestrelChainHalted, exp_alerts: *halted}

  - name: one of four down pages, but a brief restart does not
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v1"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v2"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v3"}', values: 1x7 0x1 1x9 0x20}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v0"}', values: 3x7 2x1 3x9 2x20}
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v0"}', values: 0+30x40}
      - {series: 'kestrel_final_block{job="kestrel-validator", instance="v3"}', values: 0+30x19 stale}
    alert_rule_test:
      - {eval_time: 2m15s, alertname: KestrelMajorityAtRisk}
      - {eval_time: 2m15s, alertname: KestrelNodeDown}
      - {eval_time: 4m30s, alertname: KestrelMajorityAtRisk}
      - {eval_time: 6m, alertname: KestrelMajorityAtRisk, exp_alerts: *atRisk}
      - {eval_time: 7m, alertname: KestrelChainHalted}
      - eval_time: 7m
        alertname: KestrelNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: kestrel-validator, instance: v3}
            exp_annotations: {summary: "v3 does not answer."}

  - name: of five validators, one may be cut off but not two
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v1"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v2"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v3"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v4"}', values: 1x40}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v0"}', values: 3x20 2x20}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v4"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelMajorityAtRisk}
      - {eval_time: 7m, alertname: KestrelMajorityAtRisk, exp_alerts: *atRisk}

  - name: a member that scrapes only its own validator sees two of five fail
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'kestrel_validators{job="kestrel-validator", instance="v0"}', values: 5x40}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v0"}', values: 3x20 2x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelMajorityAtRisk}
      - {eval_time: 7m, alertname: KestrelMajorityAtRisk, exp_alerts: *atRisk}

  - name: of twelve validators, eight are under 70%, though seven would do
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v1"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v2"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v3"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v4"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v5"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v6"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v7"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v8"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v9"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v10"}', values: 1x40}
      - {series: 'up{job="kestrel-validator", instance="v11"}', values: 1x40}
      - {series: 'kestrel_live_peers{job="kestrel-validator", instance="v0"}', values: 8x20 7x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelMajorityAtRisk}
      - {eval_time: 7m, alertname: KestrelMajorityAtRisk, exp_alerts: *atRisk}

  - name: one read node finds a fork, and later runs a successor
    interval: 15s
    input_series:
      - {series: 'kestrel_forked{job="kestrel-validator", instance="v0"}', values: 0x60}
      - {series: 'kestrel_forked{job="kestrel-reader", instance="r0"}', values: 0x20 1x19 0x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelChainForked}
      - eval_time: 5m15s
        alertname: KestrelChainForked
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Two majorities locked different chains. Nodes have halted, and the operators must end the chain and begin a successor."}
      - {eval_time: 11m, alertname: KestrelChainForked}

  - name: a validator is shown a fork of an earlier epoch
    interval: 15s
    input_series:
      - {series: 'kestrel_past_forks{job="kestrel-validator", instance="v0"}', values: 0x20 1x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelChainForkedEarlier}
      - eval_time: 5m15s
        alertname: KestrelChainForkedEarlier
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Two majorities locked different chains before the validators last changed. Final payments may be lost."}

  - name: a validator that lies, and a node that sends false data
    interval: 15s
    input_series:
      - {series: 'kestrel_evidence{instance="v0"}', values: 0x60}
      - {series: 'kestrel_evidence{instance="v1"}', values: 0x20 1x40}
      - {series: 'kestrel_rejected_messages_total{instance="v1"}', values: 5x20 6x60}
      - {series: 'kestrel_relay_lies_total{instance="r0"}', values: 5x20 6x60}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelValidatorLied}
      - {eval_time: 5m, alertname: KestrelFalseData}
      - eval_time: 5m15s
        alertname: KestrelValidatorLied
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A validator signed two conflicting things. Its key may be stolen, or in use twice."}
      - eval_time: 5m15s
        alertname: KestrelFalseData
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v1}
            exp_annotations: {summary: "Another node sent v1 false data. The log names it."}
          - exp_labels: {severity: ticket, instance: r0}
            exp_annotations: {summary: "Another node sent r0 false data. The log names it."}
      - {eval_time: 16m, alertname: KestrelFalseData}

  - name: evidence that is kept for hours, through a restart, and then more
    interval: 1m
    input_series:
      - {series: 'kestrel_evidence{instance="v0"}', values: 0x4 1x24 _x10 0 1x69 2x9}
    alert_rule_test:
      - {eval_time: 70m, alertname: KestrelValidatorLied}
      - {eval_time: 100m, alertname: KestrelValidatorLied}
      - eval_time: 115m
        alertname: KestrelValidatorLied
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A validator signed two conflicting things. Its key may be stolen, or in use twice."}

  - name: new evidence soon after a new disk has reset the count
    interval: 1m
    input_series:
      - {series: 'kestrel_evidence{instance="v0"}', values: 1x119 0x9 1x99}
    alert_rule_test:
      - {eval_time: 125m, alertname: KestrelValidatorLied}
      - eval_time: 180m
        alertname: KestrelValidatorLied
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A validator signed two conflicting things. Its key may be stolen, or in use twice."}
      - {eval_time: 200m, alertname: KestrelValidatorLied}

  - name: one node reads its history back in ten hours, and one never does
    interval: 5m
    input_series:
      - {series: 'kestrel_history_checked{instance="good"}', values: 0x120 1x180}
      - {series: 'kestrel_history_checked{instance="bad"}', values: 0x300}
    alert_rule_test:
      - {eval_time: 9h, alertname: KestrelHistoryUnchecked}
      - eval_time: 25h
        alertname: KestrelHistoryUnchecked
        exp_alerts:
          - exp_labels: {severity: ticket, instance: bad}
            exp_annotations: {summary: "bad has not finished reading its history back for a day, and counts as no holder."}

  - name: a bucket that hangs or keeps failing is reported, and one failure is not
    interval: 1m
    input_series:
      - {series: 'kestrel_bucket_overdue_seconds{instance="hung"}', values: 0+60x60}
      - {series: 'kestrel_bucket_failures_total{instance="wrong"}', values: 0x20 1+1x39}
      - {series: 'kestrel_bucket_overdue_seconds{instance="good"}', values: 0x20 90 0x39}
      - {series: 'kestrel_bucket_failures_total{instance="good"}', values: 0x20 1x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: KestrelBucketBehind}
      - eval_time: 55m
        alertname: KestrelBucketBehind
        exp_alerts:
          - exp_labels: {severity: ticket, instance: hung}
            exp_annotations: {summary: "The bucket of hung is failing or behind. Disks grow until it works."}
          - exp_labels: {severity: ticket, instance: wrong}
            exp_annotations: {summary: "The bucket of wrong is failing or behind. Disks grow until it works."}

  - name: slow payments are 0.5% for 20 minutes, then 2% are late to show, then 2% late to be final
    interval: 1m
    input_series:
      - {series: 'kestrel_payment_wait_seconds_bucket{level="provisional", le="0.3"}', values: 0+995x20 20880+980x19 40495+995x19}
      - {series: 'kestrel_payment_wait_seconds_bucket{level="provisional", le="0.4"}', values: 0+1000x60}
      - {series: 'kestrel_payment_wait_seconds_bucket{level="provisional", le="+Inf"}', values: 0+1000x60}
      - {series: 'kestrel_payment_wait_seconds_bucket{level="final", le="1"}', values: 0+995x40 40780+980x19}
      - {series: 'kestrel_payment_wait_seconds_bucket{level="final", le="1.5"}', values: 0+1000x60}
      - {series: 'kestrel_payment_wait_seconds_bucket{level="final", le="+Inf"}', values: 0+1000x60}
    alert_rule_test:
      - {eval_time: 20m, alertname: KestrelPaymentsSlow}
      - {eval_time: 28m, alertname: KestrelPaymentsSlow}
      - eval_time: 38m
        alertname: KestrelPaymentsSlow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 1% of payments take more than 300 ms to show as paid."}
      - {eval_time: 38m, alertname: KestrelFinalitySlow}
      - {eval_time: 58m, alertname: KestrelPaymentsSlow}
      - eval_time: 58m
        alertname: KestrelFinalitySlow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 1% of payments take more than a second to become final."}

  - name: only lasting refusals for lack of capacity page
    interval: 15s
    input_series:
      - {series: 'kestrel_rpc_errors_total{reason="bad_signature", instance="v0"}', values: 0+1000x80}
      - {series: 'kestrel_rpc_errors_total{reason="overloaded", instance="v0"}', values: 0x19 9000x20 9030+30x39}
    alert_rule_test:
      - {eval_time: 5m30s, alertname: KestrelRefusingPayments}
      - {eval_time: 10m, alertname: KestrelRefusingPayments}
      - eval_time: 17m
        alertname: KestrelRefusingPayments
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Payments are being refused for lack of capacity."}

  - name: a few failovers are normal, but many are not, and neither is any revocation
    interval: 1m
    input_series:
      - {series: 'kestrel_failovers_total{instance="v0"}', values: 0x4 3x15 4+1x10}
      - {series: 'kestrel_failovers_total{instance="v1"}', values: 0x20 1+1x10}
      - {series: 'kestrel_revoked_partials_total{instance="v0"}', values: 7x20 8x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: KestrelFrequentFailovers}
      - {eval_time: 20m, alertname: KestrelRevocations}
      - eval_time: 28m
        alertname: KestrelFrequentFailovers
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Proposers keep failing to finish their blocks."}
      - eval_time: 21m
        alertname: KestrelRevocations
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Provisional payments were revoked, so some validators were cut off."}

  - name: of two nodes, only the one in trouble is named
    interval: 1m
    input_series:
      - {series: 'kestrel_rpc_ready{instance="good"}', values: 1x60}
      - {series: 'kestrel_rpc_ready{instance="bad"}', values: 0x60}
      - {series: 'kestrel_missing_blocks{instance="good"}', values: 9000-100x60}
      - {series: 'kestrel_missing_blocks{instance="whole"}', values: 0x60}
      - {series: 'kestrel_lost_blocks{instance="good"}', values: 3x60}
      - {series: 'kestrel_lost_blocks{instance="bad"}', values: 0x5 3x55}
      - {series: 'kestrel_missing_blocks{instance="bad"}', values: 9000x60}
      - {series: 'kestrel_history_checked{instance="bad"}', values: 0x60}
      - {series: 'kestrel_missing_blocks{instance="restarted"}', values: 1x60}
      - {series: 'kestrel_history_checked{instance="restarted"}', values: 0x60}
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-validator", instance="good", le="0.032"}', values: 0+1000x60}
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-validator", instance="good", le="+Inf"}', values: 0+1000x60}
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-validator", instance="bad", le="0.064"}', values: 0+900x60}
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-validator", instance="bad", le="+Inf"}', values: 0+1000x60}
      # A read node never waits for its disk.
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-reader", instance="r0", le="0.064"}', values: 0+900x60}
      - {series: 'kestrel_disk_sync_seconds_bucket{job="kestrel-reader", instance="r0", le="+Inf"}', values: 0+1000x60}
      # These have room for two days, and for half a day.
      - {series: 'kestrel_disk_free_bytes{instance="good"}', values: 2880-1x60}
      - {series: 'kestrel_disk_free_bytes{instance="bad"}', values: 720-1x60}
      - {series: 'process_open_fds{job="kestrel-reader", instance="good"}', values: 700x60}
      - {series: 'process_max_fds{job="kestrel-reader", instance="good"}', values: 1000x60}
      - {series: 'process_open_fds{job="kestrel-reader", instance="bad"}', values: 900x60}
      - {series: 'process_max_fds{job="kestrel-reader", instance="bad"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 6m
        alertname: KestrelNodeStale
        exp_alerts:
          - exp_labels: {severity: ticket, instance: bad}
            exp_annotations: {summary: "bad is often not current. Its /readyz says why."}
      - eval_time: 20m
        alertname: KestrelHistoryLost
        exp_alerts:
          - exp_labels: {severity: ticket, instance: bad}
            exp_annotations: {summary: "bad has given up signed payments that no validator has. Keep every old disk."}
      - eval_time: 20m
        alertname: KestrelHistoryMissing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: bad}
            exp_annotations: {summary: "bad lacks old blocks and is not getting them. Replace no other disk."}
      - eval_time: 15m
        alertname: KestrelDiskSlow
        exp_alerts:
          - exp_labels: {severity: ticket, job: kestrel-validator, instance: bad}
            exp_annotations: {summary: "Syncs on bad take over 50 ms, which makes its votes late."}
      - eval_time: 35m
        alertname: KestrelDiskFilling
        exp_alerts:
          - exp_labels: {severity: page, instance: bad}
            exp_annotations: {summary: "The disk of bad will be full within a day."}
      - eval_time: 6m
        alertname: KestrelOutOfFiles
        exp_alerts:
          - exp_labels: {severity: ticket, job: kestrel-reader, instance: bad}
            exp_annotations: {summary: "bad is running out of file descriptors."}

  - name: a wrong clock is a ticket, in either direction, once it has lasted a minute
    interval: 15s
    input_series:
      - {series: 'kestrel_clock_error_seconds{instance="v0"}', values: 0x19 2.5x20}
      - {series: 'kestrel_clock_error_seconds{instance="v1"}', values: 0x19 -90x20}
      - {series: 'kestrel_clock_error_seconds{instance="v2"}', values: 0x7 120x2 0.9x29}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: KestrelClockWrong}
      - eval_time: 6m
        alertname: KestrelClockWrong
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v0}
            exp_annotations: {summary: "The clock of v0 is 2.5 s from chain time."}
          - exp_labels: {severity: ticket, instance: v1}
            exp_annotations: {summary: "The clock of v1 is 90 s from chain time."}
      # Two of three are wrong, but not in the same direction.
      - {eval_time: 8m, alertname: KestrelMostClocksWrong}

  - name: half of the clocks ahead is no page, but most of them ahead is, and so is most behind
    interval: 15s
    input_series:
      - {series: 'kestrel_clock_error_seconds{instance="v0"}', values: 5x39 0x19 -5x20}
      - {series: 'kestrel_clock_error_seconds{instance="v1"}', values: 5x39 0x19 -5x20}
      - {series: 'kestrel_clock_error_seconds{instance="v2"}', values: 0x19 5x19 0x19 -5x20}
      - {series: 'kestrel_clock_error_seconds{instance="v3"}', values: 0x80}
    alert_rule_test:
      - {eval_time: 4m, alertname: KestrelMostClocksWrong}
      - {eval_time: 5m30s, alertname: KestrelMostClocksWrong}
      - eval_time: 6m
        alertname: KestrelMostClocksWrong
        exp_alerts: &mostClocks
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Most validators' clocks differ from chain time in the same direction. Chain time itself may be wrong."}
      - {eval_time: 12m, alertname: KestrelMostClocksWrong}
      - {eval_time: 16m, alertname: KestrelMostClocksWrong, exp_alerts: *mostClocks}

  - name: an ordinary restart is quiet, but a validator that waits for a minute pages
    interval: 15s
    input_series:
      - {series: 'kestrel_rejoin_witnesses_missing{instance="v0"}', values: 0x3 20x1 0x30}
      - {series: 'kestrel_rejoin_witnesses_missing{instance="v1"}', values: 0x7 20 3x10 0x15}
    alert_rule_test:
      - {eval_time: 1m15s, alertname: KestrelRejoinBlocked}
      - eval_time: 3m
        alertname: KestrelRejoinBlocked
        exp_alerts:
          - exp_labels: {severity: page, instance: v1}
            exp_annotations: {summary: "v1 has restarted, and may not vote until it hears from 3 more validators. Its log names them."}
      - {eval_time: 5m, alertname: KestrelRejoinBlocked}

  - name: a cold start pages once, however many validators wait for it
    interval: 15s
    input_series:
      - {series: 'kestrel_rejoin_wait{instance="v0", reason="no_order"}', values: 1x8 0x8}
      - {series: 'kestrel_rejoin_wait{instance="v1", reason="no_order"}', values: 1x8 0x8}
      - {series: 'kestrel_rejoin_wait{instance="v2", reason="witnesses_absent"}', values: 1x16}
    alert_rule_test:
      - {eval_time: 15s, alertname: KestrelColdStart}
      - eval_time: 90s
        alertname: KestrelColdStart
        exp_alerts:
          - exp_labels: {severity: page, reason: no_order}
            exp_annotations: {summary: "All validators are in touch, and the chain waits for its operators (no_order). See docs/recovery.md."}
      - {eval_time: 3m30s, alertname: KestrelColdStart}

  - name: a muted validator is named, and those that it blames are not
    interval: 15s
    input_series:
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v1"}', values: 1x40}
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v2"}', values: 0x40}
      - {series: 'kestrel_peer_state{instance="v0", peer="2", address="v2:7500", state="silent"}', values: 1x40}
      - {series: 'kestrel_peer_state{instance="v1", peer="2", address="v2:7500", state="silent"}', values: 1x40}
      - {series: 'kestrel_peer_state{instance="v2", peer="0", address="v0:7500", state="deaf"}', values: 1x40}
      - {series: 'kestrel_peer_state{instance="v0", peer="1", address="v1:7500", state="healthy"}', values: 1x40}
      - {series: 'kestrel_peer_up{instance="v0", peer="2"}', values: 0x40}
      - {series: 'kestrel_peer_up{instance="v1", peer="2"}', values: 0x40}
      - {series: 'kestrel_peer_up{instance="v2", peer="0"}', values: 0x40}
      - {series: 'kestrel_peer_up{instance="v1", peer="0"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 45s, alertname: KestrelValidatorUnhealthy}
      - {eval_time: 6m, alertname: KestrelLinkBroken}
      - eval_time: 2m
        alertname: KestrelValidatorUnhealthy
        exp_alerts:
          - exp_labels: {severity: ticket, peer: "2", address: "v2:7500", state: silent}
            exp_annotations: {summary: "Validator 2 at v2:7500 is silent, according to 2 others."}

  - name: during a halt, one validator's word names another
    interval: 15s
    input_series:
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v0"}', values: 0x10}
      - {series: 'kestrel_peer_state{instance="v0", peer="1", address="v1:7500", state="frozen"}', values: 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: KestrelValidatorUnhealthy
        exp_alerts:
          - exp_labels: {severity: ticket, peer: "1", address: "v1:7500", state: frozen}
            exp_annotations: {summary: "Validator 1 at v1:7500 is frozen, according to 1 others."}

  - name: one broken link is not blamed on a validator
    interval: 15s
    input_series:
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v0"}', values: 1x40}
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v1"}', values: 1x40}
      - {series: 'kestrel_rpc_ready{job="kestrel-validator", instance="v2"}', values: 1x40}
      - {series: 'kestrel_peer_state{instance="v0", peer="2", address="v2:7500", state="silent"}', values: 1x40}
      - {series: 'kestrel_peer_up{instance="v0", peer="2"}', values: 0x40}
      - {series: 'kestrel_peer_up{instance="v1", peer="2"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 6m, alertname: KestrelValidatorUnhealthy}
      - eval_time: 6m
        alertname: KestrelLinkBroken
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v0, peer: "2"}
            exp_annotations: {summary: "v0 is out of touch with validator 2, which most others can reach."}

  - name: a read node without links, a paused process and a hung disk
    interval: 15s
    input_series:
      - {series: 'kestrel_relay_links{instance="r0"}', values: 3 0 3x6 0x10}
      - {series: 'kestrel_paused_seconds_total{instance="v0"}', values: 0x3 1x4 9x10}
      - {series: 'kestrel_disk_latest_sync_seconds{instance="v0"}', values: 0.002 3 0.002x6 5+15x10}
    alert_rule_test:
      - {eval_time: 1m45s, alertname: KestrelReaderCutOff}
      - {eval_time: 1m45s, alertname: KestrelProcessPaused}
      - {eval_time: 15s, alertname: KestrelDiskHung}
      - eval_time: 4m
        alertname: KestrelReaderCutOff
        exp_alerts:
          - exp_labels: {severity: page, instance: r0}
            exp_annotations: {summary: "r0 has no link to any node. Its log says why each seed failed."}
      - eval_time: 4m
        alertname: KestrelProcessPaused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v0}
            exp_annotations: {summary: "v0 has been standing still. Its host may be short of CPU or memory."}
      - eval_time: 4m
        alertname: KestrelDiskHung
        exp_alerts:
          - exp_labels: {severity: page, instance: v0}
            exp_annotations: {summary: "A sync on v0 has taken over 10 s. It can neither vote nor keep the chain meanwhile."}

  - name: an index that restarts is quiet, but one that stays down or behind pages
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-index", instance="i0"}', values: 1x3 0x1 1x20}
      - {series: 'up{job="kestrel-index", instance="i1"}', values: 1x7 0x20}
      - {series: 'up{job="kestrel-reader", instance="r0"}', values: 0x30}
      - {series: 'kestrel_index_behind_seconds{instance="i0"}', values: 0.1x3 Inf 20 0.1x20}
      - {series: 'kestrel_index_behind_seconds{instance="i2"}', values: 0.1x7 15+15x20}
      - {series: 'kestrel_index_behind_seconds{instance="i3"}', values: 0.1x7 Inf Inf Inf Inf Inf Inf Inf Inf}
    alert_rule_test:
      - {eval_time: 1m15s, alertname: KestrelIndexDown}
      - {eval_time: 1m15s, alertname: KestrelIndexBehind}
      - eval_time: 3m
        alertname: KestrelIndexDown
        exp_alerts:
          - exp_labels: {severity: page, job: kestrel-index, instance: i1}
            exp_annotations: {summary: "The index i1 does not answer, or refuses the token of Prometheus."}
      - eval_time: 3m
        alertname: KestrelIndexBehind
        exp_alerts:
          - exp_labels: {severity: page, instance: i2}
            exp_annotations: {summary: "The index i2 is behind the chain. Its log and its status say why."}
          - exp_labels: {severity: page, instance: i3}
            exp_annotations: {summary: "The index i3 is behind the chain. Its log and its status say why."}

  - name: a webhook that is tried again is quiet, but one that is given up is a ticket
    interval: 15s
    input_series:
      - {series: 'kestrel_index_webhook_attempts_total{instance="i0", state="pending"}', values: 0+5x20}
      - {series: 'kestrel_index_webhook_attempts_total{instance="i0", state="failed"}', values: 0x11 1x8}
    alert_rule_test:
      - {eval_time: 2m, alertname: KestrelWebhooksAbandoned}
      - eval_time: 4m
        alertname: KestrelWebhooksAbandoned
        exp_alerts:
          - exp_labels: {severity: ticket, instance: i0, state: failed}
            exp_annotations: {summary: "The index i0 has given up on some webhooks. Only a replay sends them again."}

  - name: a refused file pages after a minute, until it is mended
    interval: 1m
    input_series:
      - {series: 'kestrel_refused_settings{instance="r0"}', values: 0 1x3 0x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: KestrelFileRefused}
      - eval_time: 3m
        alertname: KestrelFileRefused
        exp_alerts:
          - exp_labels: {severity: page, instance: r0}
            exp_annotations: {summary: "r0 refuses its access file, a group, its token or its certificate. The log names the line."}
      - {eval_time: 6m, alertname: KestrelFileRefused}

  - name: a certificate is a ticket from 14 days before it expires, until it is renewed
    interval: 1m
    input_series:
      - {series: 'kestrel_tls_certificate_expiry_timestamp_seconds{instance="r0"}', values: 1209780x5 9000000x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: KestrelCertificateExpiring}
      - eval_time: 5m
        alertname: KestrelCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: r0}
            exp_annotations: {summary: "The TLS certificate of r0 has less than 14 days left."}
      - {eval_time: 8m, alertname: KestrelCertificateExpiring}

  - name: sealing has paused only if most validators say so
    interval: 15s
    input_series:
      - {series: 'kestrel_unsealed_blocks{job="kestrel-validator", instance="v0"}', values: 0+30x40}
      - {series: 'kestrel_unsealed_blocks{job="kestrel-validator", instance="v1"}', values: 0x20 0+30x19}
      - {series: 'kestrel_unsealed_blocks{job="kestrel-validator", instance="v2"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelSealingPaused}
      - eval_time: 7m
        alertname: KestrelSealingPaused
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Blocks are final, but none has been sealed for a minute."}
