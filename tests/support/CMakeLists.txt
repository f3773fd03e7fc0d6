cotime_pytest(few_skips model PROCESSORS 1)
