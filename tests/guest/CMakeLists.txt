cotime_test(guest cotime_guest)

cotime_pytest(chrony system)
cotime_pytest(restart live)
cotime_pytest(scheduling live)
