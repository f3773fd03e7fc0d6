cotime_test(monitor cotime_cli cotime_guest cotime_host)

cotime_pytest(metrics live)
cotime_pytest(rules system)
cotime_pytest(prometheus long)
cotime_pytest(metrics_port live)
cotime_pytest(counts_and_panels long)
cotime_pytest(random_faults long)
