cotime_test(cli cotime_cli)

foreach(program IN ITEMS correction_vectors clone_agent)
  add_executable(${program} ${program}.cpp)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${program} PRIVATE cotime_cli)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
cotime_test_module(failing_reference failing_reference.cpp)

cotime_pytest(status live)
cotime_pytest(doctor system) # It runs `cotime qualify`, which visits every CPU.
cotime_pytest(events live)
cotime_pytest(capture system)
cotime_pytest(operator_bugs long)
cotime_pytest(event_logs long)
cotime_pytest(gaps_in_the_record long)
cotime_pytest(true_causes long)
cotime_pytest(unwatched long PROCESSORS 2)
