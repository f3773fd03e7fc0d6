cotime_pytest(few_skips model PROCESSORS 1)
cotime_pytest(marks model PROCESSORS 1)
