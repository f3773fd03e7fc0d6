cotime_pytest(page system)
