cotime_pytest(newest long)
cotime_pytest(signals long)
cotime_pytest(exit long WAITS)
cotime_pytest(pauses live)
