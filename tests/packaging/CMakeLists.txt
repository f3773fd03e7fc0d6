add_executable(witness witness.cpp)
target_link_libraries(witness PRIVATE cotime::cotime cotime_transport fmt::fmt nlohmann_json::nlohmann_json)
set_target_properties(witness PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_test(NAME build_packages COMMAND ${PROJECT_SOURCE_DIR}/scripts/package ${PROJECT_BINARY_DIR}/packages)
set_tests_properties(build_packages PROPERTIES LABELS long TIMEOUT 3600 FIXTURES_SETUP packages)
add_test(NAME build_packages_0.2.0
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_release 9309f1c ${PROJECT_BINARY_DIR}/packages-0.2.0)
set_tests_properties(build_packages_0.2.0 PROPERTIES LABELS long TIMEOUT 3600 FIXTURES_SETUP old_packages)

cotime_pytest(provision system)
cotime_pytest(upgrade live)

# Each of these has a few cores to itself, so that a large machine runs them side by side.
foreach(name IN ITEMS packages units carriers libvirt moves host_boot release_upgrade operator)
  cotime_pytest(${name} long FIXTURES_REQUIRED packages RUN_SERIAL FALSE PROCESSORS 4)
endforeach()
set_property(TEST packaging_release_upgrade APPEND PROPERTY FIXTURES_REQUIRED old_packages)
