cotime_test(guest cotime_guest cotime::cotime)
target_compile_definitions(guest_test PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

cotime_pytest(chrony system)
# These starve the kernel's own threads on one core, for which other tests might wait.
cotime_pytest(dense_boot "live;long" PROCESSORS 2 RUN_SERIAL ON)
cotime_pytest(dense_start "live;long" PROCESSORS 2 RUN_SERIAL ON)
cotime_pytest(epochs live)
cotime_pytest(pauses live)
cotime_pytest(restart live)
cotime_pytest(scheduling live)

cotime_test_module(slow-to-look slow_to_look.cpp)
cotime_test_module(stop-after-look stop_after_look.cpp)
cotime_test_module(stop-in-handover stop_in_handover.cpp)
