add_executable(witness witness.cpp)
target_link_libraries(witness PRIVATE cotime::cotime cotime_regions fmt::fmt nlohmann_json::nlohmann_json)
target_include_directories(witness PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(witness PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

cotime_test_module(posting posting.cpp)
target_link_libraries(posting PRIVATE cotime::cotime)
target_include_directories(posting PRIVATE ${PROJECT_SOURCE_DIR}/tests)

cotime_test_module(held_flush held_flush.cpp)

cotime_check(build_packages "build;long" PROCESSORS 12
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/package ${PROJECT_BINARY_DIR}/packages
  PROPERTIES FIXTURES_SETUP packages)
cotime_check(build_packages_0.5.0 "build;long" PROCESSORS 10
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_release ba1bd4e ${PROJECT_BINARY_DIR}/packages-0.5.0
  PROPERTIES FIXTURES_SETUP old_packages SKIP_RETURN_CODE 77)
cotime_check(build_packages_0.6.0 "build;long" PROCESSORS 10
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_release b732e95c ${PROJECT_BINARY_DIR}/packages-0.6.0
  PROPERTIES FIXTURES_SETUP last_packages SKIP_RETURN_CODE 77)

cotime_pytest(provision system PROCESSORS 1)
cotime_pytest(attach system PROCESSORS 1)
cotime_pytest(attach_edits system PROCESSORS 1)
cotime_pytest(earlier_releases system PROCESSORS 2)
cotime_pytest(upgrade live)

cotime_pytest(host_boot long PROCESSORS 1 FIXTURES_REQUIRED packages)
foreach(name IN ITEMS packages units unit_bugs libvirt definitions dead_device other_devices
    real_time_limits blank_start replugging)
  cotime_pytest(${name} long PROCESSORS 2 FIXTURES_REQUIRED packages)
endforeach()
# These judge SYNCED in a VM.
foreach(name IN ITEMS carriers moves real_time vcpus release_upgrade kept_release operator)
  cotime_pytest(${name} long PROCESSORS 4 FIXTURES_REQUIRED packages)
endforeach()
foreach(name IN ITEMS guide_steps finishing_restart unfinished_upgrades)
  cotime_pytest(${name} long PROCESSORS 2 FIXTURES_REQUIRED packages COST 1500)
  set_property(TEST packaging_${name} APPEND PROPERTY FIXTURES_REQUIRED old_packages)
endforeach()
set_property(TEST packaging_release_upgrade packaging_kept_release APPEND PROPERTY FIXTURES_REQUIRED old_packages)
set_property(TEST packaging_unfinished_upgrades APPEND PROPERTY FIXTURES_REQUIRED last_packages)
foreach(name IN ITEMS last_release last_release_guest_first)
  cotime_pytest(${name} long PROCESSORS 4 FIXTURES_REQUIRED packages COST 2000)
  set_property(TEST packaging_${name} APPEND PROPERTY FIXTURES_REQUIRED last_packages)
endforeach()
cotime_pytest(last_daemon long PROCESSORS 1 FIXTURES_REQUIRED last_packages)
cotime_pytest(mixed_releases "live;long" PROCESSORS 4 FIXTURES_REQUIRED packages)
set_property(TEST packaging_mixed_releases APPEND PROPERTY FIXTURES_REQUIRED old_packages)
cotime_pytest(mixed_readers long PROCESSORS 2 FIXTURES_REQUIRED packages)
set_property(TEST packaging_mixed_readers APPEND PROPERTY FIXTURES_REQUIRED old_packages)
cotime_pytest(mixed_consent long PROCESSORS 2 FIXTURES_REQUIRED old_packages)
cotime_pytest(earlier_programs "live;long" FIXTURES_REQUIRED old_packages)
cotime_pytest(priorities long PROCESSORS 4 FIXTURES_REQUIRED packages)

# CTest starts the test of highest cost first. These take minutes and must wait for the packages, so a run would
# otherwise end with them alone.
set_tests_properties(packaging_release_upgrade packaging_kept_release PROPERTIES COST 2000)
set_tests_properties(packaging_priorities PROPERTIES COST 1500)
set_tests_properties(packaging_carriers packaging_host_boot packaging_mixed_releases packaging_moves
  packaging_real_time packaging_units PROPERTIES COST 500)
