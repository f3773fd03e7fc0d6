cotime_pytest(settings live)
