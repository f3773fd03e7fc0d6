# promtool test rules rules_test.yml
# Each case has a healthy guest of the same name on another host, or a healthy neighbour, that must not be named.
rule_files: [rules.yml]
evaluation_interval: 5s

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
            exp_annotations: {summary: "No metrics from north, so nothing is known of its guests", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostunreachable"}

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
            exp_annotations: {summary: "The reference clock of north failed, stepped or was steered too hard", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimereferencebroken"}
          - exp_labels: {job: cotime, instance: south, severity: critical}
            exp_annotations: {summary: "The reference clock of south failed, stepped or was steered too hard", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimereferencebroken"}
      - eval_time: 8m
        alertname: CotimeReferenceBroken
        exp_alerts:
          - exp_labels: {job: cotime, instance: south, severity: critical}
            exp_annotations: {summary: "The reference clock of south failed, stepped or was steered too hard", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimereferencebroken"}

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
            exp_annotations: {summary: "A guest of north floods or damages the shared ring", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeringabused"}

  - name: a dropout falls between two scrapes
    interval: 15s
    input_series:
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="daemon_silent"}', values: 0x3 1x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="lathe",cause="daemon_silent"}', values: 3x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="south",guest="press",cause="daemon_silent"}', values: 3x40}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2x40}
    alert_rule_test:
      - {eval_time: 45s, alertname: CotimeGuestDroppedOut, exp_alerts: []}
      - eval_time: 1m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: daemon_silent, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED: daemon_silent", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout"}
      - {eval_time: 1m, alertname: CotimeGuestPlannedDropout, exp_alerts: []}
      - {eval_time: 2m, alertname: CotimeGuestNotSynced, exp_alerts: []}
      - {eval_time: 7m, alertname: CotimeGuestDroppedOut, exp_alerts: []}

  - name: a marker excuses five minutes of silence, and no more
    interval: 15s
    input_series:
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2x3 -1x79 2x20}
      - {series: 'cotime_guest_marked{job="cotime",instance="north",guest="press"}', values: 0x3 1x79 0x20}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="marker"}', values: 0x83 1x20}
      - {series: 'cotime_guest_marked{job="cotime",instance="north",guest="lathe"}', values: 0x104}
    alert_rule_test:
      - {eval_time: 10m, alertname: CotimeGuestSilent, exp_alerts: []}
      - {eval_time: 5m50s, alertname: CotimeGuestStillPaused, exp_alerts: []}
      - eval_time: 6m10s
        alertname: CotimeGuestStillPaused
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north was marked, and has not run since", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegueststillpaused"}
      - {eval_time: 22m, alertname: CotimeGuestDroppedOut, exp_alerts: []}
      - eval_time: 22m
        alertname: CotimeGuestPlannedDropout
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: marker, severity: info}
            exp_annotations: {summary: "press on north was paused or restored, and marked", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestplanneddropout"}

  - name: a daemon dies just after the scrape at 10 s, and the warning leaves over half of 30 s
    interval: 10s
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1 1 0x10}
      - {series: 'up{job="cotime",instance="south"}', values: 1x12}
    alert_rule_test:
      - {eval_time: 15s, alertname: CotimeDaemonDown, exp_alerts: []}
      - eval_time: 20s
        alertname: CotimeDaemonDown
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The daemon of north does not answer; its guests depend on the standby, or else on their holdover margin", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimedaemondown"}
      - {eval_time: 40s, alertname: CotimeHostUnreachable, exp_alerts: []}

  - name: a standby dies, one was never started, one restarts, and a daemon of 0.7.0 says nothing of any
    interval: 15s
    input_series:
      - {series: 'cotime_host_standby_state{job="cotime",instance="north"}', values: 0x3 2x27 0x10}
      - {series: 'cotime_host_standby_state{job="cotime",instance="east"}', values: 1x42}
      - {series: 'cotime_host_standby_state{job="cotime",instance="south"}', values: 0x20 2 4 0x20}
      - {series: 'up{job="cotime",instance="west"}', values: 1x42}
    alert_rule_test:
      - {eval_time: 4m, alertname: CotimeStandbyMissing, exp_alerts: []}
      - eval_time: 6m30s
        alertname: CotimeStandbyMissing
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "north has no standby that is ready, so its guests hold over if the daemon fails", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimestandbymissing"}
          - &east_has_no_standby
            exp_labels: {job: cotime, instance: east, severity: warning}
            exp_annotations: {summary: "east has no standby that is ready, so its guests hold over if the daemon fails", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimestandbymissing"}
      - {eval_time: 8m30s, alertname: CotimeStandbyMissing, exp_alerts: [*east_has_no_standby]}

  - name: a standby goes on doing half of a daemon's work, while another served through one long outage
    interval: 15s
    input_series:
      - {series: 'cotime_host_standby_served_seconds_total{job="cotime",instance="north"}', values: 0+7.5x60}
      - {series: 'cotime_host_standby_served_seconds_total{job="cotime",instance="south"}', values: 0x3 stale _x11 180+0.01x44}
    alert_rule_test:
      - {eval_time: 5m, alertname: CotimeStandbyServes, exp_alerts: []}
      - eval_time: 10m
        alertname: CotimeStandbyServes
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The standby of north does the daemon's work for 50% of the time", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimestandbyserves"}

  - name: UTC drops out early in a daemon's absence of 20 minutes, and on another host before it
    interval: 15s
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1x39 0x79 1x40}
      - {series: 'up{job="cotime",instance="south"}', values: 1x39 0x79 1x40}
      - {series: 'cotime_host_since_utc_dropout_seconds{job="cotime",instance="north"}', values: 9000+15x39 stale _x79 900+15x40}
      - {series: 'cotime_host_since_utc_dropout_seconds{job="cotime",instance="south"}', values: 400+15x39 stale _x79 2200+15x40}
    alert_rule_test:
      - eval_time: 31m
        alertname: CotimeUtcDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "UTC and TAI left SYNCED for all guests of north", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeutcdroppedout"}
      - {eval_time: 36m, alertname: CotimeUtcDroppedOut, exp_alerts: []}

  - name: guests that are still SYNCED have a daemon that hangs, or a dead agent
    interval: 10s
    input_series:
      - {series: 'cotime_guest_holdover_margin_seconds{job="cotime",instance="north",guest="press"}', values: 30 30 20 10 0 0}
      - {series: 'cotime_guest_since_last_exchange_seconds{job="cotime",instance="north",guest="press"}', values: 0 0 10 20 30 40}
      - {series: 'cotime_guest_holdover_margin_seconds{job="cotime",instance="north",guest="lathe"}', values: 30 30 30 30 20 10}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="lathe"}', values: 2 2 2 2 -1 -1}
    alert_rule_test:
      - {eval_time: 15s, alertname: CotimeGuestCoasting, exp_alerts: []}
      - eval_time: 20s
        alertname: CotimeGuestCoasting
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north has no exchanges, and stays SYNCED for at most 20s", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestcoasting"}
      - eval_time: 40s
        alertname: CotimeGuestCoasting
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: lathe, severity: warning}
            exp_annotations: {summary: "lathe on north has no exchanges, and stays SYNCED for at most 20s", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestcoasting"}

  - name: one VM boots in two minutes, one never starts its agent, and one is shut down
    interval: 15s
    input_series:
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="lathe"}', values: -3x8 2x40}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: -3x48}
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="drill"}', values: 2x23 stale}
      - {series: 'up{job="cotime",instance="north"}', values: 1x48}
      - {series: 'cotime_guest_status{job="cotime",instance="south",guest="press"}', values: 2x23 stale}
      - {series: 'up{job="cotime",instance="south"}', values: 1x23 0x24}
    alert_rule_test:
      - {eval_time: 2m, alertname: CotimeGuestSilent, exp_alerts: []}
      - {eval_time: 2m, alertname: CotimeGuestHasNoAgent, exp_alerts: []}
      - eval_time: 6m
        alertname: CotimeGuestHasNoAgent
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "No agent has run in press on north", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguesthasnoagent"}
      - {eval_time: 5m, alertname: CotimeGuestGone, exp_alerts: []}
      - eval_time: 7m
        alertname: CotimeGuestGone
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: drill, severity: warning}
            exp_annotations: {summary: "drill on north was shut down, saved or moved", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestgone"}

  - name: a guest takes readings back, and widens its envelope
    interval: 15s
    input_series:
      - {series: 'cotime_guest_wrong_stretches_total{job="cotime",instance="north",guest="press"}', values: 0x3 1x40}
      - {series: 'cotime_guest_wrong_stretches_total{job="cotime",instance="north",guest="lathe"}', values: 2x40}
      - {series: 'cotime_guest_failed_settings{job="cotime",instance="north",guest="press"}', values: 0x3 1x40}
      - {series: 'cotime_guest_oscillator{job="cotime",instance="north",guest="lathe"}', values: 1x40}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeGuestFoundWrong
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north gave readings that it later took back; `cotime events` says when", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestfoundwrong"}
      - eval_time: 1m
        alertname: CotimeGuestSettingFailed
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north has dropped an assumption; `cotime doctor` names it", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsettingfailed"}

  - name: a host's system clock steps, and then follows nothing
    interval: 15s
    input_series:
      - {series: 'cotime_host_clock_steps_total{job="cotime",instance="north"}', values: 0x3 1x80}
      - {series: 'cotime_host_clock_breaches_total{job="cotime",instance="north"}', values: 0x84}
      - {series: 'cotime_host_clock_synchronized{job="cotime",instance="north"}', values: 1x3 0x80}
      - {series: 'cotime_host_clock_synchronized{job="cotime",instance="south"}', values: 1x84}
      - {series: 'cotime_host_clock_limit_state{job="cotime",instance="south"}', values: 1x84}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeHostClockBroke
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The system clock of north stepped or broke steering_limit_ppm", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostclockbroke"}
      - {eval_time: 10m, alertname: CotimeHostClockUnsynchronized, exp_alerts: []}
      - eval_time: 17m
        alertname: CotimeHostClockUnsynchronized
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The system clock of north follows nothing, so its guests' UTC may be far off", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostclockunsynchronized"}

  - name: one host of a cell is far from its server, and another's system clock has left its card
    interval: 15s
    input_series:
      - {series: 'cotime_host_source_offset_seconds{job="cotime",instance="north"}', values: 0x3 -0.3x20}
      - {series: 'cotime_host_clock_limit_state{job="cotime",instance="north"}', values: 1x24}
      - {series: 'cotime_host_unproved_error_seconds{job="cotime",instance="south"}', values: 0x3 1x20}
      - {series: 'cotime_host_grandmaster_class{job="cotime",instance="south",source="a"}', values: 6x24}
      - {series: 'cotime_host_clock_limit_state{job="cotime",instance="south"}', values: 1x24}
      - {series: 'cotime_host_unproved_error_seconds{job="cotime",instance="east"}', values: 0.02x24}
      - {series: 'cotime_host_clock_limit_state{job="cotime",instance="east"}', values: 1x24}
      - {series: 'cotime_host_source_offset_seconds{job="cotime",instance="west"}', values: 0.002x24}
      - {series: 'cotime_host_clock_limit_state{job="cotime",instance="west"}', values: 0x24}
    alert_rule_test:
      - {eval_time: 90s, alertname: CotimeHostFarFromSource, exp_alerts: []}
      - eval_time: 3m
        alertname: CotimeHostFarFromSource
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The system clock of north is over 100 µs from its source", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostfarfromsource"}
          - exp_labels: {job: cotime, instance: south, severity: warning}
            exp_annotations: {summary: "The system clock of south is over 100 µs from its source", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostfarfromsource"}

  - name: under timemaster, one host comes to follow another grandmaster of a worse class
    interval: 15s
    input_series:
      - {series: 'cotime_host_source_class{job="cotime",instance="north"}', values: 1x24}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="chronyd",source="50545030"}', values: 1x24}
      - {series: 'cotime_host_grandmaster_class{job="cotime",instance="north",source="a"}', values: 6x3 stale}
      - {series: 'cotime_host_grandmaster_class{job="cotime",instance="north",source="b"}', values: _x4 248x20}
      - {series: 'cotime_host_grandmaster_class{job="cotime",instance="east",source="a"}', values: 6x24}
      - {series: 'cotime_host_grandmaster_class{job="cotime",instance="west"}', values: NaN NaN NaN NaN NaN NaN}
    alert_rule_test:
      - {eval_time: 45s, alertname: CotimeGrandmasterDegraded, exp_alerts: []}
      - eval_time: 5m
        alertname: CotimeGrandmasterDegraded
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "north follows a grandmaster of a worse class than before", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmasterdegraded"}
      - eval_time: 5m
        alertname: CotimeGrandmastersDiffer
        exp_alerts:
          - exp_labels: {job: cotime, severity: warning}
            exp_annotations: {summary: "The hosts follow 2 different grandmasters", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmastersdiffer"}

  - name: one host loses the grandmaster and then follows a switch, while another changes its NTP server
    interval: 15s
    input_series:
      - {series: 'cotime_host_source_state{job="cotime",instance="north"}', values: 1x3 2x3 1x20}
      - {series: 'cotime_host_source_state{job="cotime",instance="west"}', values: 0x28}
      - {series: 'cotime_host_source_class{job="cotime",instance="north"}', values: 6x3 NaN NaN NaN NaN 248x20}
      - {series: 'cotime_host_source_class{job="cotime",instance="east"}', values: 2x3 3x24}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="ptp4l",source="a"}', values: 1x3 stale}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="ptp4l"}', values: _x4 1x3 stale}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="ptp4l",source="b"}', values: _x8 1x20}
      - {series: 'cotime_host_source_info{job="cotime",instance="south",program="ptp4l",source="a"}', values: 1x28}
      - {series: 'cotime_host_source_info{job="cotime",instance="east",program="chronyd",source="c"}', values: 1x28}
      - {series: 'cotime_host_since_utc_dropout_seconds{job="cotime",instance="south"}', values: 0+15x28}
    alert_rule_test:
      - eval_time: 105s
        alertname: CotimeHostSourceLost
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The time daemon of north has lost its source, or cannot be asked", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostsourcelost"}
      - {eval_time: 105s, alertname: CotimeGrandmastersDiffer, exp_alerts: []}
      - {eval_time: 105s, alertname: CotimeGrandmasterDegraded, exp_alerts: []}
      - {eval_time: 5m, alertname: CotimeHostSourceLost, exp_alerts: []}
      - eval_time: 5m
        alertname: CotimeGrandmasterDegraded
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "north follows a grandmaster of a worse class than before", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmasterdegraded"}
      - eval_time: 5m
        alertname: CotimeGrandmastersDiffer
        exp_alerts:
          - exp_labels: {job: cotime, severity: warning}
            exp_annotations: {summary: "The hosts follow 2 different grandmasters", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmastersdiffer"}
      - eval_time: 1m
        alertname: CotimeUtcDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: south, severity: warning}
            exp_annotations: {summary: "UTC and TAI left SYNCED for all guests of south", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeutcdroppedout"}
      - {eval_time: 6m, alertname: CotimeUtcDroppedOut, exp_alerts: []}

  - name: a reboot clears the counts, and is no dropout
    interval: 15s
    input_series:
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="press"}', values: 7x3 5x40}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="lathe"}', values: 8x40}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="south",guest="press"}', values: 9x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="agent_down"}', values: 3x3 0x40}
    alert_rule_test:
      - eval_time: 2m
        alertname: CotimeGuestRebooted
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north booted again", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestrebooted"}
      - {eval_time: 2m, alertname: CotimeGuestDroppedOut, exp_alerts: []}

  - name: a revert to a snapshot lowers the counts, and is neither a reboot nor a new fault
    interval: 15s
    input_series:
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="press"}', values: 7x3 stale 7x40}
      - {series: 'cotime_guest_rounds_total{job="cotime",instance="north",guest="press"}', values: 90000+1920x3 stale 50000+1920x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="agent_down"}', values: 3x3 stale 2x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="daemon_silent"}', values: 3x3 stale 1x8 2x30}
      - {series: 'cotime_guest_wrong_stretches_total{job="cotime",instance="north",guest="press"}', values: 2x3 stale 1x40}
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="north",guest="press"}', values: 1x3 stale 1x40}
    alert_rule_test:
      - {eval_time: 2m, alertname: CotimeGuestRebooted, exp_alerts: []}
      - {eval_time: 2m, alertname: CotimeGuestDroppedOut, exp_alerts: []}
      - {eval_time: 2m, alertname: CotimeGuestFoundWrong, exp_alerts: []}
      - {eval_time: 2m, alertname: CotimeGuestAssumptionFalse, exp_alerts: []}
      - eval_time: 4m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: daemon_silent, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED: daemon_silent", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout"}

  - name: a power cut after which no count is lower than before, and a neighbour that stayed up
    interval: 15s
    input_series:
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="press"}', values: 7x3 stale _ 5x40}
      - {series: 'cotime_guest_rounds_total{job="cotime",instance="north",guest="press"}', values: 300+120x3 stale _ 2000+120x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="agent_down"}', values: 1x3 stale _ 1x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="marker"}', values: 1x3 stale _ 1x40}
      - {series: 'cotime_guest_wrong_stretches_total{job="cotime",instance="north",guest="press"}', values: 1x3 stale _ 1x40}
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="north",guest="press"}', values: 1x3 stale _ 1x40}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="lathe"}', values: 9x3 stale _ 9x40}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="lathe",cause="agent_down"}', values: 1x3 stale _ 1x40}
    alert_rule_test:
      - eval_time: 2m
        alertname: CotimeGuestRebooted
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north booted again", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestrebooted"}
      - eval_time: 2m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: agent_down, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED: agent_down", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout"}
      - eval_time: 2m
        alertname: CotimeGuestPlannedDropout
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: marker, severity: info}
            exp_annotations: {summary: "press on north was paused or restored, and marked", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestplanneddropout"}
      - eval_time: 2m
        alertname: CotimeGuestFoundWrong
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north gave readings that it later took back; `cotime events` says when", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestfoundwrong"}
      - eval_time: 2m
        alertname: CotimeGuestAssumptionFalse
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north left its envelope or its declared floors", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestassumptionfalse"}
      - {eval_time: 8m, alertname: CotimeGuestDroppedOut, exp_alerts: []}
    promql_expr_test:
      - {eval_time: 8m, expr: "guest:cotime_rebooted:5m", exp_samples: []}

  - name: a power cut of 20 minutes, and a guest that boots for the first time
    interval: 1m
    input_series:
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="press"}', values: 7x3 stale _x19 5x10}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="lathe"}', values: _x24 9x10}
    alert_rule_test:
      - eval_time: 25m
        alertname: CotimeGuestRebooted
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north booted again", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestrebooted"}
      - {eval_time: 31m, alertname: CotimeGuestRebooted, exp_alerts: []}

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
            exp_annotations: {summary: "press on north is not SYNCED", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestnotsynced"}
      - eval_time: 2m
        alertname: CotimeGuestSilent
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: lathe, severity: critical}
            exp_annotations: {summary: "lathe on north has no working agent, or is paused or off", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsilent"}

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
            exp_annotations: {summary: "press on north waits for `cotime new-epoch`", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestneedsnewepoch"}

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
            exp_annotations: {summary: "press on north left its envelope or its declared floors", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestassumptionfalse"}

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
            exp_annotations: {summary: "press on north is SYNCED with under 100 ns to spare", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestnearlimit"}

  - name: a guest has no marker
    interval: 15s
    input_series:
      - {series: 'cotime_guest_has_marker{job="cotime",instance="north",guest="press"}', values: 0x8}
      - {series: 'cotime_guest_has_marker{job="cotime",instance="north",guest="lathe"}', values: 1x8}
      - {series: 'cotime_guest_has_marker{job="cotime",instance="south",guest="press"}', values: 1x8}
    alert_rule_test:
      - eval_time: 1m
        alertname: CotimeGuestHasNoMarker
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north cannot be SYNCED, since nobody vouches for its counter", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguesthasnomarker"}

  - name: each host is summed up by itself
    interval: 15s
    input_series:
      - {series: 'cotime_guest_holdover_margin_seconds{instance="north",guest="press"}', values: 0x8}
      - {series: 'cotime_guest_holdover_margin_seconds{instance="north",guest="lathe"}', values: 2x8}
      - {series: 'cotime_guest_status{instance="south",guest="press"}', values: -1x8}
      - {series: 'cotime_guest_holdover_margin_seconds{instance="south",guest="press"}', values: 26x8}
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

  - name: an agent is late at every other scrape, while another was paused once
    interval: 10s
    input_series:
      - {series: 'cotime_guest_overdue_seconds{job="cotime",instance="north",guest="press"}', values: 0x23 0.7 0 0.7 0 0.7 0 0.7 0 0.7 0 0.7 0 0.7 0}
      - {series: 'cotime_guest_overdue_seconds{job="cotime",instance="south",guest="press"}', values: 0x28 30 0x8}
    alert_rule_test:
      - eval_time: 6m
        alertname: CotimeGuestStarved
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "The agent of press on north does not get a CPU when its rounds are due", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimegueststarved"}

  - name: a guest finds no responder, while another waits no longer than on any full host
    interval: 10s
    input_series:
      - {series: 'cotime_guest_unserved_seconds{job="cotime",instance="north",guest="press"}', values: 0+10x40}
      - {series: 'cotime_guest_unserved_seconds{job="cotime",instance="south",guest="press"}', values: 0.2x40}
    alert_rule_test:
      - eval_time: 6m
        alertname: CotimeGuestUnserved
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "press on north runs, but the daemon has no CPU on which to answer it", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestunserved"}

  - name: an agent lacks something for good, and another for a moment
    interval: 10s
    input_series:
      - {series: 'cotime_guest_shortfalls{job="cotime",instance="north",guest="press"}', values: 1x40}
      - {series: 'cotime_guest_shortfalls{job="cotime",instance="south",guest="press"}', values: 0x34 1x5}
    alert_rule_test:
      - eval_time: 6m
        alertname: CotimeGuestShortfall
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "The agent of press on north lacks something that it needs; `cotime doctor` names it", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestshortfall"}

  - name: an application stays on a lost page of a SYNCED guest, while another follows in half a minute
    interval: 10s
    input_series:
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2x130}
      - {series: 'cotime_guest_old_page_in_use{job="cotime",instance="north",guest="press"}', values: 1x130}
      - {series: 'cotime_guest_old_page_in_use{job="cotime",instance="south",guest="press"}', values: 0x116 1x10}
    alert_rule_test:
      - eval_time: 20m
        alertname: CotimeGuestOldPageInUse
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: warning}
            exp_annotations: {summary: "An application of press on north may still be on a lost clock page, with no bound", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestoldpageinuse"}

  - name: a restarted daemon knows only that some VM has lost its region
    interval: 10s
    input_series:
      - {series: 'cotime_host_lost_vm{job="cotime",instance="north"}', values: 1x60 0x10}
      - {series: 'cotime_host_lost_vm{job="cotime",instance="south"}', values: 0x70}
    alert_rule_test:
      - eval_time: 10m
        alertname: CotimeHostLostVm
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "A VM may be running on north with no bound and no series; root's `cotime doctor` names it", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostlostvm"}
      - {eval_time: 11m, alertname: CotimeHostLostVm, exp_alerts: []}

  - name: a daemon lacks something for good, and another for a moment
    interval: 10s
    input_series:
      - {series: 'cotime_host_shortfalls{job="cotime",instance="north"}', values: 1x40}
      - {series: 'cotime_host_shortfalls{job="cotime",instance="south"}', values: 0x34 1x5}
    alert_rule_test:
      - eval_time: 6m
        alertname: CotimeHostShortfall
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, severity: warning}
            exp_annotations: {summary: "The daemon of north lacks something that it needs; `cotime doctor` names it", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimehostshortfall"}

  - name: a silent agent pages only once its margin is gone, and a marker after that changes nothing
    interval: 10s
    input_series:
      - {series: 'cotime_guest_status{job="cotime",instance="north",guest="press"}', values: 2 -1x20}
      - {series: 'cotime_guest_coasting_seconds{job="cotime",instance="north",guest="press"}', values: 0 90-10x8 0x11}
      - {series: 'cotime_guest_marked{job="cotime",instance="north",guest="press"}', values: 0x13 1x7}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: CotimeGuestSilent, exp_alerts: []}
      - eval_time: 1m50s
        alertname: CotimeGuestSilent
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north has no working agent, or is paused or off", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsilent"}
      - eval_time: 3m
        alertname: CotimeGuestSilent
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north has no working agent, or is paused or off", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsilent"}

  - name: two guests arrive, one with fresh trouble and one with old
    interval: 10s
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1x80}
      - {series: 'cotime_guest_since_dropout_seconds{job="cotime",instance="north",guest="press",cause="unmarked_pause"}', values: _x40 5+10x40}
      - {series: 'cotime_guest_since_wrong_stretch_seconds{job="cotime",instance="north",guest="press"}', values: _x40 5+10x40}
      - {series: 'cotime_guest_since_dropout_seconds{job="cotime",instance="north",guest="lathe",cause="unmarked_pause"}', values: _x40 900+10x40}
      - {series: 'cotime_guest_since_wrong_stretch_seconds{job="cotime",instance="north",guest="lathe"}', values: _x40 900+10x40}
    alert_rule_test:
      - eval_time: 7m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: unmarked_pause, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED: unmarked_pause", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout"}
      - eval_time: 7m
        alertname: CotimeGuestFoundWrong
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north gave readings that it later took back; `cotime events` says when", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestfoundwrong"}
      - {eval_time: 12m, alertname: CotimeGuestDroppedOut, exp_alerts: []}

  - name: scrapes fail for twenty minutes, in which one guest drops out and is found wrong
    interval: 10s
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1x5 0x119 1x60}
      - {series: 'cotime_guest_since_dropout_seconds{job="cotime",instance="north",guest="press",cause="agent_down"}', values: _x126 900+10x60}
      - {series: 'cotime_guest_since_dropout_seconds{job="cotime",instance="north",guest="lathe",cause="agent_down"}', values: 0+10x5 stale _x119 1260+10x60}
      - {series: 'cotime_guest_since_wrong_stretch_seconds{job="cotime",instance="north",guest="press"}', values: _x126 900+10x60}
      - {series: 'cotime_guest_since_wrong_stretch_seconds{job="cotime",instance="north",guest="lathe"}', values: 0+10x5 stale _x119 1260+10x60}
    alert_rule_test:
      - eval_time: 22m
        alertname: CotimeGuestFoundWrong
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, severity: critical}
            exp_annotations: {summary: "press on north gave readings that it later took back; `cotime events` says when", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestfoundwrong"}
      - {eval_time: 27m, alertname: CotimeGuestFoundWrong, exp_alerts: []}
      - eval_time: 22m
        alertname: CotimeGuestDroppedOut
        exp_alerts:
          - exp_labels: {job: cotime, instance: north, guest: press, cause: agent_down, severity: critical}
            exp_annotations: {summary: "press on north left SYNCED: agent_down", runbook_url: "file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout"}
      - {eval_time: 27m, alertname: CotimeGuestDroppedOut, exp_alerts: []}
    promql_expr_test:
      - {expr: 'instance:cotime_scraped:timestamp + 0', eval_time: 22m, exp_samples: [{labels: '{instance="north"}', value: 1320}]}
      - {expr: 'instance:cotime_news:seconds + 0', eval_time: 22m, exp_samples: [{labels: '{instance="north"}', value: 1270}]}

  - name: a stratum is no class
    interval: 15s
    input_series:
      - {series: 'cotime_host_source_class{job="cotime",instance="north"}', values: 2x3 6x24}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="chronyd",source="c"}', values: 1x3 stale}
      - {series: 'cotime_host_source_info{job="cotime",instance="north",program="ptp4l",source="a"}', values: _x4 1x24}
    alert_rule_test:
      - {eval_time: 5m, alertname: CotimeGrandmasterDegraded, exp_alerts: []}
    promql_expr_test:
      - {eval_time: 5m, expr: 'min(min_over_time(instance:cotime_grandmaster:class[1d]))', exp_samples: [{value: 6}]}

  # Press goes back to a boot that was seen, and lathe to one from before the monitoring began.
  - name: a revert to a snapshot of an earlier boot
    interval: 1m
    input_series:
      - {series: 'up{job="cotime",instance="north"}', values: 1x40}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="press"}', values: 7x9 8x19 7x10}
      - {series: 'cotime_guest_boot_id{job="cotime",instance="north",guest="lathe"}', values: 5x29 4x10}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="press",cause="unmarked_pause"}', values: 1x9 0x19 1x10}
      - {series: 'cotime_guest_wrong_stretches_total{job="cotime",instance="north",guest="press"}', values: 1x9 0x19 1x10}
      - {series: 'cotime_guest_contradictions_total{job="cotime",instance="north",guest="press"}', values: 1x9 0x19 1x10}
      - {series: 'cotime_guest_dropouts_by_cause_total{job="cotime",instance="north",guest="lathe",cause="unmarked_pause"}', values: 0x29 1x10}
      - {series: 'cotime_guest_since_dropout_seconds{job="cotime",instance="north",guest="lathe",cause="unmarked_pause"}', values: _x30 9000+60x10}
    promql_expr_test:
      - eval_time: 32m
        expr: count by (alertname, guest) (max_over_time(ALERTS[5m]))
        exp_samples: [{labels: '{alertname="CotimeGuestRebooted",guest="lathe"}', value: 1}]
      - {eval_time: 40m, expr: 'max_over_time(ALERTS{guest="press"}[12m])', exp_samples: []}
      - {eval_time: 32m, expr: 'count(guest:cotime_boot:timestamp)', exp_samples: [{value: 4}]}
      - {eval_time: 32m, expr: 'count(guest:cotime_boot_changed:5m)', exp_samples: [{value: 2}]}
      - {eval_time: 32m, expr: 'count(guest:cotime_boot_returned:5m)', exp_samples: [{value: 1}]}
