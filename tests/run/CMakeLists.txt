foreach(program IN ITEMS periodic other_waits)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE cotime_run Threads::Threads)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

cotime_pytest(loops "live;long")
cotime_pytest(command "live;long")
cotime_pytest(wait "live;long")
