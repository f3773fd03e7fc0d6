# promtool test rules rules_test.yml
# Each case has a healthy guest of the same name on another host, or a healthy neighbour, that must not be named.
rule_files: [rules.yml]
evaluation_interval: 15s

tests:
  - name: a host is cut off, while another restarts its daemon
    interval: 15s
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1x3 0x20}
      - {series: 'up{job="cotime",instance="south"}', values: 1x3 0 1x20}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: CotimeHostUnreachable, exp_alerts: []}
      - eval_time: 2m
        alertname: CotimeHostUnreachable
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: critical}
            exp_annotations: {summary: "No metrics from north, so nothing is known of its guests"}

  - name: a reference steps between scrapes, and another stays unreadable
    interval: 15s
    input_series:
      - {series: 'cotime_host_reference_state{job="cotime",instance="north"}', values: 0x40}
      - {series: 'cotime_host_reference_state{job="cotime",instance="south"}', values: 1x40}
      - {series: 'cotime_host_reference_state{job="cotime",instance="west"}', values: 0x40}
      - {series: 'cotime_host_reference_alarms_total{job="cotime",instance="north"}', values: 0x3 1x40}
      - {series: 'cotime_host_reference_alarms_total{job="cotime",instance="south"}', values: 1x40}
      - {series: 'cotime_host_reference_alarms_total{job="cotime",instance="west"}', values: 0x40}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeReferenceBroken
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: critical}
            exp_annotations: {summary: "The reference clock of north failed, stepped or was steered too hard"}
          - exp_labels: {job: cotime, instance: south, severity: critical}
            exp_annotations: {summary: "The reference clock of south failed, stepped or was steered too hard"}
      - eval_time: 8m
        alertname: CotimeReferenceBroken
        exp_alerts:
          - exp_labels: {job: cotime, instance: south, severity: critical}
            exp_annotations: {summary: "The reference clock of south failed, stepped or was steered too hard"}

  - name: a guest floods the ring
    interval: 15s
    input_series:
      - {series: 'cotime_host_rejected_total{job="cotime",instance="north"}', values: 0x40}
      - {series: 'cotime_host_overflows_total{job="cotime",instance="north"}', values: 0+9000x40}
      - {series: 'cotime_host_rejected_total{job="cotime",instance="south"}', values: 0+1x40}
      - {series: 'cotime_host_overflows_total{job="cotime",instance="south"}', values: 0x40}
    alert_rule_test:
      - eval_time: 7m
        alertname: CotimeRingAbused
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "A guest of north floods or damages the shared ring"}

  - name: a dropout falls between two scrapes
    interval: 15s
    input_series:
      - {series: 'cotime_guest_dropouts_total{job="cotime",instance="north",guest="press"}', values: 0x3 1x40}
      - {series: 'cotime_guest_dropouts_total{job="cotime",instance="north",guest="lathe"}', values: 3x40}
      - {series: 'cotime_guest_dropouts_total{job="cotime",instance="south",guest="press"}', values: 3x40}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2x40}
    alert_rule_test:
      - {eval_time: 45s, alertname: CotimeGuestDroppedOut, exp_alerts: []}
      - eval_time: 1m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED; `cotime events` there says why"}
      - {eval_time: 2m, alertname: CotimeGuestNotSynced, exp_alerts: []}
      - {eval_time: 7m, alertname: CotimeGuestDroppedOut, exp_alerts: []}

  - name: a reboot clears the counts, and is no dropout
    interval: 15s
    input_series:
      - {series: 'cotime_guest_rounds_total{job="cotime",instance="north",guest="press"}', values: 9000+1920x3 100+1920x40}
      - {series: 'cotime_guest_rounds_total{job="cotime",instance="north",guest="lathe"}', values: 9000+1920x40}
      - {series: 'cotime_guest_rounds_total{job="cotime",instance="south",guest="press"}', values: 9000+1920x40}
      - {series: 'cotime_guest_dropouts_total{job="cotime",instance="north",guest="press"}', values: 3x3 0x40}
    alert_rule_test:
      - eval_time: 2m
        alertname: CotimeGuestRebooted
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north booted again"}
      - {eval_time: 2m, alertname: CotimeGuestDroppedOut, exp_alerts: []}

  - name: one guest holds over, and its neighbour's agent dies
    interval: 15s
    input_series:
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2x3 1x20}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="lathe"}', values: 2x3 -1x20}
      - {series: 'cotime_guest_status{job="cotime",instance="south",guest="press"}', values: 2x20}
    alert_rule_test:
      - {eval_time: 1m15s, alertname: CotimeGuestNotSynced, exp_alerts: []}
      - eval_time: 2m
        alertname: CotimeGuestNotSynced
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north is not SYNCED"}
      - eval_time: 2m
        alertname: CotimeGuestSilent
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: lathe, severity: critical}
            exp_annotations: {summary: "lathe on north has no working agent, or is paused or off"}

  - name: a guest meets a new host boot
    interval: 15s
    input_series:
      - {series: 'cotime_guest_needs_new_epoch{job="cotime",instance="north",guest="press"}', values: 0x3 1x20}
      - {series: 'cotime_guest_needs_new_epoch{job="cotime",instance="north",guest="lathe"}', values: 0x20}
      - {series: 'cotime_guest_needs_new_epoch{job="cotime",instance="south",guest="press"}', values: 0x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeGuestNeedsNewEpoch
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north waits for `cotime new-epoch`"}

  - name: an oscillator leaves its envelope
    interval: 15s
    input_series:
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="north",guest="press"}', values: 0x3 1x20}
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="north",guest="lathe"}', values: 2x20}
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="south",guest="press"}', values: 2x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeGuestAssumptionFalse
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north left its envelope or its declared floors"}

  - name: a bound stays near the limit
    interval: 15s
    input_series:
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{job="cotime",instance="north",guest="press"}', values: 0.00000095x60}
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{job="cotime",instance="north",guest="lathe"}', values: 0.00003x60}
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{job="cotime",instance="south",guest="press"}', values: 0.0000004x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: CotimeGuestNearLimit, exp_alerts: []}
      - eval_time: 11m
        alertname: CotimeGuestNearLimit
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north is SYNCED with under 100 ns to spare"}

  - name: a guest has no marker
    interval: 15s
    input_series:
      - {series: 'cotime_guest_has_marker{job="cotime",instance="north",guest="press"}', values: 0x250}
      - {series: 'cotime_guest_has_marker{job="cotime",instance="north",guest="lathe"}', values: 1x250}
      - {series: 'cotime_guest_has_marker{job="cotime",instance="south",guest="press"}', values: 1x250}
    alert_rule_test:
      - eval_time: 61m
        alertname: CotimeGuestHasNoMarker
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: info}
            exp_annotations: {summary: "press on north has no marker, so it may miss a pause"}

  - name: each host is summed up by itself
    interval: 15s
    input_series:
      - {series: 'cotime_guest_status{instance="north",guest="press"}', values: -1x8}
      - {series: 'cotime_guest_status{instance="north",guest="lathe"}', values: 2x8}
      - {series: 'cotime_guest_status{instance="south",guest="press"}', values: 2x8}
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{instance="north",guest="press"}', values: 0.5x8}
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{instance="north",guest="lathe"}', values: 0.25x8}
      - {series: 'cotime_guest_widest_recent_error_bound_seconds{instance="south",guest="press"}', values: 0.25x8}
      - {series: 'cotime_guest_dropouts_total{instance="north",guest="press"}', values: 0+1x8}
      - {series: 'cotime_guest_dropouts_total{instance="north",guest="lathe"}', values: 7x8}
      - {series: 'cotime_guest_dropouts_total{instance="south",guest="press"}', values: 7x8}
    promql_expr_test:
      - expr: instance:cotime_guests_not_synced:count + 0
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="north"}', value: 1}
          - {labels: '{instance="south"}', value: 0}
      - expr: instance:cotime_guest_widest_recent_error_bound_seconds:max + 0
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="north"}', value: 0.5}
          - {labels: '{instance="south"}', value: 0.25}
      - expr: instance:cotime_guest_dropouts:increase1m + 0
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="north"}', value: 4}
          - {labels: '{instance="south"}', value: 0}
