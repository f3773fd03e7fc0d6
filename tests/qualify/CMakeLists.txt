cotime_test(qualify cotime_cli)

cotime_pytest(qualify live)
cotime_pytest(pause long)
cotime_pytest(verdicts long)
