cotime_test(clock OPTIMISED PARTS 3 cotime_library cotime_publish cotime_sync cotime::cotime)

cotime_pytest(hampered_readers long WAITS)
cotime_pytest(faults_together long WAITS PARTS 2)
cotime_pytest(questioned_bounds long WAITS PARTS 2)
cotime_pytest(late_alarms long WAITS)
