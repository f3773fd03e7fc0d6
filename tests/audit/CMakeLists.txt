add_executable(audit-recorder recorder.cpp)
target_link_libraries(audit-recorder PRIVATE cotime::cotime Threads::Threads)
add_executable(audit-inspector inspector.cpp)
target_link_libraries(audit-inspector PRIVATE cotime::cotime)
add_executable(audit-unchanged unchanged.cpp)
set_target_properties(audit-recorder audit-inspector audit-unchanged
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

cotime_pytest(audit live)
cotime_pytest(by_hand "live;long")
cotime_pytest(upsets "live;long")
cotime_pytest(release "live;long" PROCESSORS 8)
cotime_pytest(excuses model PROCESSORS 1)
cotime_pytest(features model PROCESSORS 1)
