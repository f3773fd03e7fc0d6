# Each alert names the host as `instance` and, where it is about a guest, the guest as `guest`.
groups:
  - name: cotime-hosts
    rules:
      - alert: CotimeHostUnreachable
        expr: up{job="cotime"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No metrics from {{ $labels.instance }}, so nothing is known of its guests"
      - alert: CotimeReferenceBroken
        expr: cotime_host_reference_state != 0 or increase(cotime_host_reference_alarms_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The reference clock of {{ $labels.instance }} failed, stepped or was steered too hard"
      - alert: CotimeRingAbused
        expr: rate(cotime_host_rejected_total[2m]) + rate(cotime_host_overflows_total[2m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A guest of {{ $labels.instance }} floods or damages the shared ring"

  - name: cotime-guests
    rules:
      # A counter, so that it also fires for a dropout that began and ended between two scrapes.
      - alert: CotimeGuestDroppedOut
        expr: increase(cotime_guest_dropouts_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} left SYNCED; `cotime events` there says why"
      - alert: CotimeGuestNotSynced
        expr: cotime_guest_status >= 0 < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} is not SYNCED"
      - alert: CotimeGuestSilent
        expr: cotime_guest_status < 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} has no working agent, or is paused or off"
      - alert: CotimeGuestNeedsNewEpoch
        expr: cotime_guest_needs_new_epoch == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} waits for `cotime new-epoch`"
      # A guest's counts outlast its agent, and start again only when it boots.
      - alert: CotimeGuestRebooted
        expr: resets(cotime_guest_rounds_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} booted again"
      - alert: CotimeGuestAssumptionFalse
        expr: increase(cotime_guest_contradictions_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} left its envelope or its declared floors"
      - alert: CotimeGuestNearLimit
        expr: cotime_guest_widest_recent_error_bound_seconds > 0.9e-6 <= 1e-6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} is SYNCED with under 100 ns to spare"
      - alert: CotimeGuestHasNoMarker
        expr: cotime_guest_has_marker == 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} has no marker, so it may miss a pause"

  # The dashboard's fleet graphs read these, and so a series for each host rather than for each guest.
  - name: cotime-by-host
    rules:
      - record: instance:cotime_guests_not_synced:count
        expr: sum by (instance) (cotime_guest_status != bool 2)
      - record: instance:cotime_guest_widest_recent_error_bound_seconds:max
        expr: max by (instance) (cotime_guest_widest_recent_error_bound_seconds < +Inf)
      - record: instance:cotime_guest_dropouts:increase1m
        expr: sum by (instance) (increase(cotime_guest_dropouts_total[1m]))
