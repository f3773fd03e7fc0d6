cotime_test(events cotime_guest)

cotime_pytest(audit "live;long" PROCESSORS 2)
cotime_pytest(random_faults "live;long")
