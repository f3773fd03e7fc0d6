cotime_test(store cotime_guest cotime_host cotime_sim_disk cotime_store FILTER -ServicesThatWait.*)
target_compile_definitions(store_test PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
cotime_check(store_waits long WAITS COMMAND $<TARGET_FILE:store_test> --gtest_filter=ServicesThatWait.*)
cotime_check(store_sweeps "model;long"
  COMMAND $<TARGET_FILE:store_test> --gtest_filter=DamagedLocalStore.*:TwoCopies.NoSchedule*:DrawnHistories.*
  PROPERTIES ENVIRONMENT COTIME_FULL_SWEEP=1)

add_library(cotime_planted_skipped_flush INTERFACE)
target_sources(cotime_planted_skipped_flush INTERFACE skipped_flush.cpp)
target_link_options(cotime_planted_skipped_flush INTERFACE LINKER:--wrap=sqlite3_exec)

# The power-cut test must notice a store that does not flush.
add_executable(store_skipped_flush power_test.cpp)
target_include_directories(store_skipped_flush PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(store_skipped_flush PRIVATE cotime_planted_skipped_flush cotime_sim_disk GTest::gmock_main)
set_target_properties(store_skipped_flush PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_compile_options(store_skipped_flush PRIVATE $<$<CONFIG:Release>:-O1>)
set(noticed --gtest_filter=*EachStep* PROPERTIES PASS_REGULAR_EXPRESSION "an acknowledged record was lost")
cotime_check(store_skipped_flush unit COMMAND $<TARGET_FILE:store_skipped_flush> ${noticed})
cotime_sanitized_checks(store_skipped_flush store_skipped_flush ARGUMENTS ${noticed})

add_executable(store_deposit_power deposit_power.cpp)
target_include_directories(store_deposit_power PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(store_deposit_power PRIVATE cotime_sim_disk GTest::gmock_main)
target_link_options(store_deposit_power PRIVATE LINKER:--wrap=fsync)
set_target_properties(store_deposit_power PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_check(store_deposit_power long COMMAND $<TARGET_FILE:store_deposit_power>)

cotime_pytest(calibration live WAITS)
cotime_pytest(disks long PROCESSORS 4)
cotime_pytest(state_folders long WAITS)
cotime_pytest(ailing_disks long PROCESSORS 2 WAITS PARTS 3)
cotime_pytest(releases long PROCESSORS 2 WAITS FIXTURES_REQUIRED old_packages)
cotime_pytest(read_only live WAITS)
