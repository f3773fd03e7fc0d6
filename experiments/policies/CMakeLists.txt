add_executable(each_host each_host.cpp)
target_link_libraries(each_host PRIVATE cotime_sim_virtual)
set_target_properties(each_host PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)

# The policy of 0.2.0, kept to be read.
file(GLOB earlier earlier/*.cpp)
if(earlier)
  add_library(earlier_policy STATIC ${earlier})
  target_include_directories(earlier_policy PRIVATE .)
  target_link_libraries(earlier_policy PRIVATE cotime_sync)
endif()
