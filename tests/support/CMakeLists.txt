cotime_pytest(few_skips model PROCESSORS 1)
cotime_pytest(marks model PROCESSORS 1)
cotime_pytest(wait_for model PROCESSORS 1)
cotime_pytest(runs model PROCESSORS 2)
