cotime_pytest(settings live)
cotime_pytest(settings_bugs long)
