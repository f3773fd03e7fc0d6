add_library(cotime-tai MODULE tai.cpp)
target_link_libraries(cotime-tai PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(cotime-tai PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${COTIME_LIBEXEC_DIRECTORY})
install(TARGETS cotime-tai DESTINATION libexec/cotime)
