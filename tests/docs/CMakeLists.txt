cotime_pytest(links model PROCESSORS 1)
cotime_pytest(known_issues model PROCESSORS 1)
cotime_pytest(guide live)
