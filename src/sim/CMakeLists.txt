cotime_add_subfolders()

add_executable(cotime-sim main.cpp)
target_link_libraries(cotime-sim PRIVATE CLI11::CLI11 cotime_sim_live cotime_sim_report cotime_sim_virtual)
add_dependencies(cotime-sim cotime-guest cotime-host cotime-injector cotime-tai cotime_tool)
set_target_properties(cotime-sim PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${COTIME_LIBEXEC_DIRECTORY}
  INSTALL_RPATH "$ORIGIN/../../${CMAKE_INSTALL_LIBDIR}"
)
install(TARGETS cotime-sim DESTINATION libexec/cotime)
