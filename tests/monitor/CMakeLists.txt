cotime_test(monitor cotime_cli cotime_guest cotime_host)

cotime_pytest(metrics live)
cotime_pytest(prometheus system)
