cotime_test(host cotime_guest cotime_host)

cotime_test_module(steppable-tai steppable_tai.cpp)
cotime_pytest(by_hand live)
cotime_pytest(identity live)
cotime_pytest(shared_cores live)

cotime_test_module(stand-in-kernel stand_in_kernel.cpp)
cotime_pytest(machine live)
cotime_pytest(resources live)
cotime_pytest(lost_files live)
cotime_pytest(inherited_state live)
cotime_pytest(removed_device long)
