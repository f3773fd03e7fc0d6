cotime_library(sim_injection cotime_sim_disk cotime_sim_judge cotime_sim_scenario cotime_regions)
set_target_properties(cotime_sim_injection PROPERTIES CXX_VISIBILITY_PRESET hidden)

add_library(cotime-injector MODULE main.cpp)
target_link_libraries(cotime-injector PRIVATE cotime_sim_injection)
target_link_options(cotime-injector PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(cotime-injector PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${COTIME_LIBEXEC_DIRECTORY})
install(TARGETS cotime-injector DESTINATION libexec/cotime)
