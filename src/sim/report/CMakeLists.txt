cotime_library(sim_report cotime_sim_judge nlohmann_json::nlohmann_json)
cotime_unity(cotime_sim_report)

# The page's parts are compiled in, so that the simulator needs no data files.
foreach(part IN ITEMS html css js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.${part})
  file(READ page.${part} page_${part})
endforeach()
configure_file(page_text.h.in page_text.h @ONLY)
target_include_directories(cotime_sim_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
