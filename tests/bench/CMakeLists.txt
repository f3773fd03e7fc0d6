cotime_pytest(suite live)
