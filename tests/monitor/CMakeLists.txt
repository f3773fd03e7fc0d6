cotime_test(monitor cotime_cli cotime_guest cotime_host)

cotime_pytest(metrics live WAITS)
cotime_pytest(rules system WAITS)
cotime_pytest(prometheus long WAITS)
cotime_pytest(metrics_port live WAITS)
cotime_pytest(counts_and_panels long WAITS)
cotime_pytest(random_faults long)
