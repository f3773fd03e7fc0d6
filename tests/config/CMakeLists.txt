cotime_pytest(settings live)
cotime_pytest(mistakes long)
