cotime_test(qualify cotime_cli)

# `cotime qualify` leaves its cores to visit every CPU, so no test that runs it may be among the live ones.
cotime_pytest(qualify system)
cotime_pytest(pause long)
cotime_pytest(verdicts long)
