cotime_pytest(scenarios live)
cotime_pytest(scale live)
cotime_pytest(simulator live)
