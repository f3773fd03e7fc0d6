cotime_test(utc cotime_host cotime_sim_judge cotime_sim_scenario cotime::cotime)

cotime_test_module(other-host other_host.cpp)
cotime_test_module(defective-translations translation_defects.cpp)
target_include_directories(defective-translations PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/tests)

cotime_pytest(hosts live)
cotime_pytest(cycles "live;long")
cotime_pytest(standing live)
cotime_pytest(source "live;long")
cotime_pytest(simulated live)
cotime_pytest(cancelled_leap long)
cotime_pytest(virtual model PROCESSORS 1)

add_executable(system-clock-probe system_clock_probe.cpp)
target_link_libraries(system-clock-probe PRIVATE cotime_guest cotime::cotime)
set_target_properties(system-clock-probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_pytest(chrony_in_vm long PROCESSORS 4)

add_executable(bridge-probe bridge_probe.cpp)
target_link_libraries(bridge-probe PRIVATE cotime::cotime cotime_regions nlohmann_json::nlohmann_json)
target_include_directories(bridge-probe PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(bridge-probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_pytest(bridge_in_vm long PROCESSORS 4)

add_executable(fleet-probe fleet_probe.cpp)
target_link_libraries(fleet-probe PRIVATE cotime::cotime)
set_target_properties(fleet-probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_pytest(two_hosts long PROCESSORS 4 FIXTURES_REQUIRED packages)
