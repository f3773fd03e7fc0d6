# Each alert names the host as `instance` and, where it is about a guest, the guest as `guest`.
# Only `critical` should page. It means that a guest is out of SYNCED with no plan or beyond one, or may be so unseen.
# `runbook_url` is where the package cotime-host puts the runbook. Point it at your own copy if you serve one.
groups:
  # With no standby, guests on a shared oscillator stay SYNCED for 30 s. These must come before that.
  - name: cotime-early
    interval: 5s
    rules:
      - alert: CotimeDaemonDown
        expr: up{job="cotime"} == 0
        labels: {severity: warning}
        annotations:
          summary: "The daemon of {{ $labels.instance }} does not answer; its guests depend on the standby, or else on their holdover margin"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimedaemondown
      - alert: CotimeGuestCoasting
        expr: >-
          cotime_guest_coasting_seconds > 0
          or cotime_guest_holdover_margin_seconds > 0
          and (cotime_guest_since_last_exchange_seconds > 2 or cotime_guest_status == -1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} has no exchanges, and stays SYNCED for at most {{ $value | humanizeDuration }}"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestcoasting

  - name: cotime-hosts
    rules:
      # A standby may be keeping the guests SYNCED, but only the daemon could say so.
      - alert: CotimeHostUnreachable
        expr: up{job="cotime"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No metrics from {{ $labels.instance }}, so nothing is known of its guests"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostunreachable
      - alert: CotimeStandbyMissing
        expr: cotime_host_standby_state > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no standby that is ready, so its guests hold over if the daemon fails"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimestandbymissing
      # The daemon answers scrapes, but its responders are late or it keeps crashing.
      - alert: CotimeStandbyServes
        expr: rate(cotime_host_standby_served_seconds_total[1m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby of {{ $labels.instance }} does the daemon's work for {{ $value | humanizePercentage }} of the time"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimestandbyserves
      - alert: CotimeReferenceBroken
        expr: >-
          cotime_host_reference_state != 0 or increase(cotime_host_reference_alarms_total[5m]) > 0
          or cotime_host_reference_alarms_total > last_over_time(cotime_host_reference_alarms_total[1d] offset 5m)
        labels: {severity: critical}
        annotations:
          summary: "The reference clock of {{ $labels.instance }} failed, stepped or was steered too hard"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimereferencebroken
      - alert: CotimeHostClockUnsynchronized
        expr: cotime_host_clock_synchronized == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The system clock of {{ $labels.instance }} follows nothing, so its guests' UTC may be far off"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostclockunsynchronized
      - alert: CotimeHostClockBroke
        expr: >-
          cotime_host_clock_limit_state == 2
          or increase(cotime_host_clock_steps_total[5m]) + increase(cotime_host_clock_breaches_total[5m]) > 0
          or cotime_host_clock_steps_total > last_over_time(cotime_host_clock_steps_total[1d] offset 5m)
          or cotime_host_clock_breaches_total > last_over_time(cotime_host_clock_breaches_total[1d] offset 5m)
        labels: {severity: warning}
        annotations:
          summary: "The system clock of {{ $labels.instance }} stepped or broke steering_limit_ppm"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostclockbroke
      - alert: CotimeHostSourceLost
        expr: cotime_host_source_state > 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The time daemon of {{ $labels.instance }} has lost its source, or cannot be asked"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostsourcelost
      # Only a host with a steering limit serves axes on TAI. Behind a time server, the estimate also holds
      # that server's own distance, which all its hosts share.
      - alert: CotimeHostFarFromSource
        expr: >-
          (abs(cotime_host_source_offset_seconds) > 100e-6
          or (cotime_host_unproved_error_seconds > 100e-6 and on (instance) cotime_host_grandmaster_class > 0))
          and on (instance) cotime_host_clock_limit_state > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The system clock of {{ $labels.instance }} is over 100 µs from its source"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostfarfromsource
      # The metric also holds chronyd's stratum, and 0 for a master that does not announce itself.
      # Under timemaster only the second one has the grandmaster, but a daemon of 0.7.0 lacks that.
      - record: instance:cotime_grandmaster:class
        expr: >-
          (cotime_host_source_class > 0 and on (instance) cotime_host_source_info{program="ptp4l"})
          or max without (source) (cotime_host_grandmaster_class > 0)
      # If a switch or another host takes a dead grandmaster's place, ptp4l still follows something.
      - alert: CotimeGrandmasterDegraded
        expr: instance:cotime_grandmaster:class > min_over_time(instance:cotime_grandmaster:class[1d])
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} follows a grandmaster of a worse class than before"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmasterdegraded
      # If your hosts are on several PTP networks, add the label that tells them apart to both lists.
      - alert: CotimeGrandmastersDiffer
        expr: >-
          count by (job) (count by (job, source)
            (cotime_host_source_info{program="ptp4l",source!=""} or cotime_host_grandmaster_class > 0)) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The hosts follow {{ $value }} different grandmasters"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimegrandmastersdiffer
      # One may have come and gone while only the standby ran.
      - alert: CotimeUtcDroppedOut
        expr: >-
          cotime_host_since_utc_dropout_seconds < 300
          or cotime_host_since_utc_dropout_seconds < on (instance) group_left instance:cotime_news:seconds
        labels: {severity: warning}
        annotations:
          summary: "UTC and TAI left SYNCED for all guests of {{ $labels.instance }}"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeutcdroppedout
      - alert: CotimeHostShortfall
        expr: cotime_host_shortfalls > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The daemon of {{ $labels.instance }} lacks something that it needs; `cotime doctor` names it"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostshortfall
      # The daemon cannot tell such a VM from one that has ended, so this pages nobody.
      - alert: CotimeHostLostVm
        expr: cotime_host_lost_vm == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A VM may be running on {{ $labels.instance }} with no bound and no series; root's `cotime doctor` names it"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimehostlostvm
      - alert: CotimeRingAbused
        expr: rate(cotime_host_rejected_total[2m]) + rate(cotime_host_overflows_total[2m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A guest of {{ $labels.instance }} floods or damages the shared ring"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeringabused

  - name: cotime-guests
    rules:
      # When each boot was last seen, for 90 days. One that comes back was restored from a snapshot.
      - record: guest:cotime_boot:timestamp
        expr: >-
          time() * count_values without () ("boot", cotime_guest_boot_id)
          or last_over_time(guest:cotime_boot:timestamp[1h]) > time() - 90 * 86400
      # The second line bridges a host's outage.
      - record: guest:cotime_boot_changed:5m
        expr: >-
          changes(cotime_guest_boot_id[5m]) > 0
          or cotime_guest_boot_id != last_over_time(cotime_guest_boot_id[1h] offset 5m)
      - record: guest:cotime_boot_returned:5m
        expr: >-
          guest:cotime_boot_changed:5m and on (instance, guest)
          (count_values without () ("boot", cotime_guest_boot_id) and on (boot) guest:cotime_boot:timestamp offset 6m)
      # A guest's counts outlast its agent, and start again only when it boots. A revert to a snapshot lowers
      # the counts too, and `increase` would take all that is left for new. So the alerts ask for a change upward.
      - record: guest:cotime_rebooted:5m
        expr: guest:cotime_boot_changed:5m unless guest:cotime_boot_returned:5m
      - record: instance:cotime_scraped:timestamp
        expr: max by (instance) (timestamp(up{job="cotime"}) and up{job="cotime"} == 1)
      # What is younger than this is news: 5 minutes, or back to the last scrape before a longer gap.
      - record: instance:cotime_news:seconds
        expr: >-
          time() - last_over_time(instance:cotime_scraped:timestamp[1d] offset 5m)
          or instance:cotime_scraped:timestamp * 0 + 300
      # A counter, so that it also fires for a dropout that began and ended between two scrapes.
      # After a reboot the whole count is new, even if it is the same as before. The age needs no earlier scrape.
      # It alone decides after a change of boot, which may be a revert to one that was never seen.
      - alert: CotimeGuestDroppedOut
        expr: >-
          (changes(cotime_guest_dropouts_by_cause_total{cause!="marker"}[5m])
          > resets(cotime_guest_dropouts_by_cause_total{cause!="marker"}[5m])
          or cotime_guest_dropouts_by_cause_total{cause!="marker"} > 0 and on (instance, guest) guest:cotime_rebooted:5m)
          unless (cotime_guest_since_dropout_seconds{cause!="marker"} and on (instance, guest) guest:cotime_boot_changed:5m)
          unless on (instance, guest) guest:cotime_boot_returned:5m
          or cotime_guest_since_dropout_seconds{cause!="marker"} < on (instance) group_left instance:cotime_news:seconds
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} left SYNCED: {{ $labels.cause }}"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestdroppedout
      - alert: CotimeGuestPlannedDropout
        expr: >-
          (increase(cotime_guest_dropouts_by_cause_total{cause="marker"}[5m]) > 0
          or cotime_guest_dropouts_by_cause_total{cause="marker"} > 0 and on (instance, guest) guest:cotime_rebooted:5m)
          unless (cotime_guest_since_dropout_seconds{cause="marker"} and on (instance, guest) guest:cotime_boot_changed:5m)
          unless on (instance, guest) guest:cotime_boot_returned:5m
          or cotime_guest_since_dropout_seconds{cause="marker"} < on (instance) group_left instance:cotime_news:seconds
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} was paused or restored, and marked"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestplanneddropout
      - alert: CotimeGuestFoundWrong
        expr: >-
          (changes(cotime_guest_wrong_stretches_total[5m]) > resets(cotime_guest_wrong_stretches_total[5m])
          or cotime_guest_wrong_stretches_total > 0 and on (instance, guest) guest:cotime_rebooted:5m)
          unless (cotime_guest_since_wrong_stretch_seconds and on (instance, guest) guest:cotime_boot_changed:5m)
          unless on (instance, guest) guest:cotime_boot_returned:5m
          or cotime_guest_since_wrong_stretch_seconds < on (instance) group_left instance:cotime_news:seconds
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} gave readings that it later took back; `cotime events` says when"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestfoundwrong
      - alert: CotimeGuestNotSynced
        expr: cotime_guest_status >= 0 < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} is not SYNCED"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestnotsynced
      # A marker excuses a silence unless that has paged already. A margin does so for 5 minutes, since it is only
      # an upper limit.
      - alert: CotimeGuestSilent
        expr: >-
          cotime_guest_status > -3 < 0 and cotime_guest_status offset 30s > -3 < 0
          and max_over_time(cotime_guest_status[30s]) < 0
          unless (cotime_guest_coasting_seconds > 0
                  unless (cotime_guest_status offset 5m < 0 and max_over_time(cotime_guest_status[5m]) < 0))
          unless (cotime_guest_marked == 1 unless on (instance, guest) ALERTS{alertname="CotimeGuestSilent"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} has no working agent, or is paused or off"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsilent
      # A VM has its region from its launch, and its agent only once it has booted.
      - alert: CotimeGuestHasNoAgent
        expr: cotime_guest_status == -3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No agent has run in {{ $labels.guest }} on {{ $labels.instance }}"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguesthasnoagent
      # The host cannot tell a long pause from a guest that runs on with a dead agent.
      - alert: CotimeGuestStillPaused
        expr: cotime_guest_marked == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} was marked, and has not run since"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimegueststillpaused
      - alert: CotimeGuestGone
        expr: (cotime_guest_status offset 5m unless cotime_guest_status) and on (instance) up{job="cotime"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} was shut down, saved or moved"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestgone
      - alert: CotimeGuestNeedsNewEpoch
        expr: cotime_guest_needs_new_epoch == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} waits for `cotime new-epoch`"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestneedsnewepoch
      - alert: CotimeGuestRebooted
        expr: guest:cotime_rebooted:5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} booted again"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestrebooted
      - alert: CotimeGuestAssumptionFalse
        expr: >-
          (changes(cotime_guest_contradictions_total[5m]) > resets(cotime_guest_contradictions_total[5m])
          or cotime_guest_contradictions_total > 0 and on (instance, guest) guest:cotime_rebooted:5m
          or cotime_guest_contradictions_total > last_over_time(cotime_guest_contradictions_total[1h] offset 5m))
          unless on (instance, guest) guest:cotime_boot_returned:5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} left its envelope or its declared floors"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestassumptionfalse
      - alert: CotimeGuestSettingFailed
        expr: cotime_guest_failed_settings > 0 or cotime_guest_oscillator == 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} has dropped an assumption; `cotime doctor` names it"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestsettingfailed
      # The loss itself has paged as a dropout. An idle application looks like one that cannot follow.
      - alert: CotimeGuestOldPageInUse
        expr: cotime_guest_old_page_in_use == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An application of {{ $labels.guest }} on {{ $labels.instance }} may still be on a lost clock page, with no bound"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestoldpageinuse
      - alert: CotimeGuestShortfall
        expr: cotime_guest_shortfalls > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.guest }} on {{ $labels.instance }} lacks something that it needs; `cotime doctor` names it"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestshortfall
      # Every guest rides out 0.4 s. One pause shows in one scrape, so these ask for a quarter of them.
      - alert: CotimeGuestStarved
        expr: quantile_over_time(0.75, cotime_guest_overdue_seconds[2m]) > 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.guest }} on {{ $labels.instance }} does not get a CPU when its rounds are due"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimegueststarved
      - alert: CotimeGuestUnserved
        expr: quantile_over_time(0.75, cotime_guest_unserved_seconds[2m]) > 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} runs, but the daemon has no CPU on which to answer it"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestunserved
      - alert: CotimeGuestNearLimit
        expr: cotime_guest_widest_recent_error_bound_seconds > 0.9e-6 <= 1e-6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} is SYNCED with under 100 ns to spare"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguestnearlimit
      - alert: CotimeGuestHasNoMarker
        expr: cotime_guest_has_marker == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} on {{ $labels.instance }} cannot be SYNCED, since nobody vouches for its counter"
          runbook_url: file:///usr/share/cotime/docs/guide/runbook.md#cotimeguesthasnomarker

  # The dashboard's fleet graphs read these, and so a series for each host rather than for each guest.
  - name: cotime-by-host
    rules:
      - record: instance:cotime_guests_not_synced:count
        expr: sum by (instance) (cotime_guest_holdover_margin_seconds == bool 0)
      - record: instance:cotime_guest_widest_recent_error_bound_seconds:max
        expr: max by (instance) (cotime_guest_widest_recent_error_bound_seconds < +Inf)
      - record: instance:cotime_guest_dropouts:increase1m
        expr: sum by (instance) (increase(cotime_guest_dropouts_total[1m]))
