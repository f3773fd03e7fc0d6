cotime_test(utc cotime_host cotime_sim_judge cotime_sim_scenario cotime::cotime)

cotime_test_module(other-host other_host.cpp)
cotime_test_module(defective-translations translation_defects.cpp)
target_include_directories(defective-translations PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/tests)

cotime_pytest(hosts live)
cotime_pytest(simulated live)
