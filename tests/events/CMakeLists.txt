cotime_test(events cotime_guest)

cotime_pytest(audit "live;long" PROCESSORS 2)
cotime_pytest(random_faults "live;long")
cotime_test_module(stepped_utc stepped_utc.cpp)
cotime_pytest(all_clear "live;long")
cotime_pytest(kept_logs long PROCESSORS 2)
cotime_pytest(old_handles long PROCESSORS 2)
cotime_pytest(unseen_steps long PROCESSORS 2)
