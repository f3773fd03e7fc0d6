cotime_pytest(links model PROCESSORS 1)
