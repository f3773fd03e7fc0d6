add_executable(witness witness.cpp)
target_link_libraries(witness PRIVATE cotime::cotime cotime_regions fmt::fmt nlohmann_json::nlohmann_json)
target_include_directories(witness PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_executable(axis axis.cpp)
target_link_libraries(axis PRIVATE cotime::cotime cotime_platform fmt::fmt nlohmann_json::nlohmann_json)
set_target_properties(witness axis PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

cotime_test_module(posting posting.cpp)
target_link_libraries(posting PRIVATE cotime::cotime)
target_include_directories(posting PRIVATE ${PROJECT_SOURCE_DIR}/tests)

cotime_test_module(held_flush held_flush.cpp)

# These use ccache as scripts/build does. debhelper changes HOME, so the cache has to be named.
execute_process(COMMAND ccache --get-config cache_dir OUTPUT_VARIABLE cache OUTPUT_STRIP_TRAILING_WHITESPACE)
if(cache)
  set(caching CMAKE_CXX_COMPILER_LAUNCHER=ccache CCACHE_DIR=${cache} CCACHE_BASEDIR=${PROJECT_BINARY_DIR}
    CCACHE_NOHASHDIR=1)
endif()
cotime_check(build_packages "build;long" PROCESSORS 12
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/package ${PROJECT_BINARY_DIR}/packages
  ENVIRONMENT ${caching} PROPERTIES FIXTURES_SETUP packages)
cotime_check(build_packages_0.8.0 "build;long" PROCESSORS 12
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_release ee644971 ${PROJECT_BINARY_DIR}/packages-0.8.0
  ENVIRONMENT ${caching} PROPERTIES FIXTURES_SETUP old_packages SKIP_RETURN_CODE 77)
cotime_check(build_library_0.7.0 "build;long" PROCESSORS 4
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_release 9da0c2ea ${PROJECT_BINARY_DIR}/library-0.7.0 --library
  PROPERTIES FIXTURES_SETUP old_library SKIP_RETURN_CODE 77)
# A test that needs the last release's packages gets this one's too.
set_property(TEST build_packages APPEND PROPERTY FIXTURES_SETUP old_packages)

cotime_check(build_static_tarball "build;long" COMMAND ${PROJECT_SOURCE_DIR}/scripts/package --static
  ENVIRONMENT COTIME_BUILD=${PROJECT_BINARY_DIR} PROPERTIES FIXTURES_SETUP tarball)
# Far more tests wait for this machine's packages than for these.
cotime_check(build_packages_debian13 "build;long" PROCESSORS 12
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/package --debian13 ${PROJECT_BINARY_DIR}/packages/debian13
  ENVIRONMENT ${caching} PROPERTIES FIXTURES_SETUP debian13_packages DEPENDS build_packages SKIP_RETURN_CODE 77)
cotime_check(install_debian13 long COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/debian13.py
  ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR} PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support
  PROPERTIES FIXTURES_SETUP debian13 FIXTURES_REQUIRED debian13_packages SKIP_RETURN_CODE 77)
set_property(TEST build_static_tarball APPEND PROPERTY FIXTURES_SETUP debian13_packages)

cotime_pytest(provision system PROCESSORS 1)
cotime_pytest(launch system PROCESSORS 1)
cotime_pytest(attach system PROCESSORS 1)
cotime_pytest(attach_edits system PROCESSORS 1)
cotime_pytest(earlier_releases system PROCESSORS 2 WAITS)
cotime_pytest(upgrade live)

cotime_pytest(refusals long PROCESSORS 1 FIXTURES_REQUIRED packages)
cotime_pytest(packages long PROCESSORS 2 FIXTURES_REQUIRED packages)
cotime_pytest(libvirt long PROCESSORS 2 FIXTURES_REQUIRED packages)

# An emulated vCPU keeps one core busy.
cotime_pytest(blank_start long PROCESSORS 1 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(dead_device long PROCESSORS 1 PARTS 3 FIXTURES_REQUIRED packages)
cotime_pytest(definitions long PROCESSORS 1 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(host_boot long PROCESSORS 1 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(installation long PROCESSORS 1 PARTS 4 FIXTURES_REQUIRED old_packages)
cotime_pytest(kernels_watchdog long PROCESSORS 2 FIXTURES_REQUIRED old_packages)
cotime_pytest(other_devices long PROCESSORS 1 FIXTURES_REQUIRED packages)
cotime_pytest(replugging long PROCESSORS 1 FIXTURES_REQUIRED packages)
cotime_pytest(unit_bugs long PROCESSORS 1 PARTS 6 FIXTURES_REQUIRED packages)

# These have a second vCPU, or act on a VM while it is busy.
cotime_pytest(containers long PROCESSORS 2 FIXTURES_REQUIRED debian13)
cotime_pytest(real_time_limits long PROCESSORS 2 PARTS 3 FIXTURES_REQUIRED packages)
cotime_pytest(units long PROCESSORS 2 PARTS 3 FIXTURES_REQUIRED packages)

# These judge SYNCED in a VM.
cotime_pytest(carriers long PROCESSORS 4 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(cell long PROCESSORS 4 FIXTURES_REQUIRED packages)
cotime_pytest(debian13 long PROCESSORS 4 FIXTURES_REQUIRED debian13)
cotime_pytest(moves long PROCESSORS 4 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(nvdimm long PROCESSORS 4 FIXTURES_REQUIRED packages)
cotime_pytest(operator long PROCESSORS 4 FIXTURES_REQUIRED packages)
cotime_pytest(priorities long PROCESSORS 4 PARTS 4 FIXTURES_REQUIRED packages)
cotime_pytest(real_time long PROCESSORS 4 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(release_upgrade long PROCESSORS 4 PARTS 5 FIXTURES_REQUIRED old_packages)
cotime_pytest(static long PROCESSORS 4 FIXTURES_REQUIRED tarball)
cotime_pytest(vcpus long PROCESSORS 4 PARTS 2 FIXTURES_REQUIRED packages)
cotime_pytest(without_libvirt long PROCESSORS 4 FIXTURES_REQUIRED packages)

cotime_pytest(mixed_tools long PROCESSORS 1 FIXTURES_REQUIRED old_packages)
cotime_pytest(mixed_releases "live;long" PROCESSORS 4 PARTS 4 FIXTURES_REQUIRED old_packages)
cotime_pytest(mixed_readers long PROCESSORS 2 FIXTURES_REQUIRED old_packages)
cotime_pytest(mixed_consent long PROCESSORS 2 WAITS PARTS 3 FIXTURES_REQUIRED old_packages)
cotime_pytest(earlier_programs "live;long" FIXTURES_REQUIRED old_packages)
set_property(TEST packaging_earlier_programs APPEND PROPERTY FIXTURES_REQUIRED old_library)
