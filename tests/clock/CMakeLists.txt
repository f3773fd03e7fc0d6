cotime_test(clock OPTIMISED cotime_library cotime_publish cotime_sync cotime::cotime)
cotime_check(clock_rttime long COMMAND $<TARGET_FILE:clock_test> --gtest_also_run_disabled_tests
                                       --gtest_filter=*UnderRttimeForAMinute)

cotime_pytest(hampered_readers long)
cotime_pytest(faults_together long)
cotime_pytest(questioned_bounds long)
cotime_pytest(late_alarms long)

add_subdirectory(library)
