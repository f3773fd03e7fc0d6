# libFuzzer needs clang, so the first test builds the fuzzers in a tree of their own. That tree comes back
# to this file, and takes the first branch.
set(fuzzers clock_files commands events exchange mailboxes regions run server source)
list(TRANSFORM fuzzers APPEND _fuzzer OUTPUT_VARIABLE targets)

if(COTIME_SANITIZE MATCHES fuzzer)
  foreach(target IN LISTS targets)
    add_executable(${target} ${target}.cpp)
    target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  endforeach()
  target_link_libraries(clock_files_fuzzer PRIVATE cotime_publish cotime::cotime)
  target_link_libraries(commands_fuzzer PRIVATE cotime_cli cotime_host)
  target_link_libraries(events_fuzzer PRIVATE cotime_events)
  target_link_libraries(exchange_fuzzer PRIVATE cotime_ptp)
  target_link_libraries(mailboxes_fuzzer PRIVATE cotime_store)
  target_link_libraries(regions_fuzzer PRIVATE cotime_host cotime_regions)
  target_link_libraries(run_fuzzer PRIVATE cotime_cli)
  target_link_libraries(server_fuzzer PRIVATE cotime_host)
  target_link_libraries(source_fuzzer PRIVATE cotime_host)
  return()
endif()

# Never built. It puts the sources in compile_commands.json, for the linter.
list(TRANSFORM targets APPEND .cpp OUTPUT_VARIABLE sources)
add_library(fuzzer_sources OBJECT EXCLUDE_FROM_ALL ${sources})
target_include_directories(fuzzer_sources PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzzer_sources PRIVATE cotime_cli cotime_host)

# With all this instrumentation, one full batch of the daemon takes minutes.
cotime_sanitized_build(fuzz fuzzer-no-link,address,undefined -DCMAKE_C_COMPILER=clang-19
  -DCMAKE_CXX_COMPILER=clang++-19 -DCOTIME_UNITY_BATCH=6 ${targets})

# A fuzzer prints an input that fails, and leaves it in this folder of the build.
foreach(name IN LISTS fuzzers)
  cotime_check(fuzz_${name} "fuzz;long"
    COMMAND ${COTIME_FIXED_ADDRESSES} ${PROJECT_BINARY_DIR}/sanitized/fuzz/bin/${name}_fuzzer -seed=1
            -max_total_time=10 -max_len=2048 -timeout=20
    PROPERTIES FIXTURES_REQUIRED fuzz_build TIMEOUT 120)
endforeach()
