cotime_test(agent cotime_guest cotime::cotime)
target_compile_definitions(agent_test PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

cotime_pytest(beside_cycles live)
add_executable(cyclic-controller cyclic_controller.cpp)
target_link_libraries(cyclic-controller PRIVATE cotime::cotime)
set_target_properties(cyclic-controller PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_pytest(chrony system)
# It starves the kernel's own threads on one core, for which other tests might wait.
cotime_pytest(dense_boot "live;long" PROCESSORS 2 RUN_SERIAL ON)
cotime_pytest(epochs live WAITS)
cotime_pytest(memory_lock live)
cotime_pytest(pauses live)
cotime_pytest(refused_priority system) # It runs `cotime qualify`, which visits every CPU.
cotime_pytest(restart live)
cotime_pytest(scheduling live)
cotime_pytest(stated_rate live WAITS)

cotime_test_module(pretend-swap pretend_swap.cpp)
cotime_test_module(refuse-priority refuse_priority.cpp)
cotime_test_module(slow-to-look slow_to_look.cpp)
cotime_test_module(stop-after-look stop_after_look.cpp)
cotime_test_module(stop-in-handover stop_in_handover.cpp)
