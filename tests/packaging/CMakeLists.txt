add_executable(witness witness.cpp)
target_link_libraries(witness PRIVATE cotime::cotime cotime_transport fmt::fmt nlohmann_json::nlohmann_json)
set_target_properties(witness PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_test(NAME build_packages COMMAND ${PROJECT_SOURCE_DIR}/scripts/package ${PROJECT_BINARY_DIR}/packages)
set_tests_properties(build_packages PROPERTIES LABELS long TIMEOUT 3600 FIXTURES_SETUP packages)

cotime_pytest(provision system)
cotime_pytest(upgrade live)
cotime_pytest(packages long FIXTURES_REQUIRED packages)
cotime_pytest(vm long FIXTURES_REQUIRED packages)
