cotime_pytest(settings live WAITS)
cotime_pytest(mistakes long WAITS)
