cotime_pytest(scenarios live)
cotime_pytest(simulator live)
cotime_pytest(long_scenarios long)
cotime_pytest(scale long)
