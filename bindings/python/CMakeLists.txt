# The package goes to lib/python3/dist-packages, where the system's interpreter looks.
if(NOT Python3_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python3_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter Development.Module)

set(package lib/python3/dist-packages/cotime)
file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
Python3_add_library(cotime_python MODULE WITH_SOABI ${sources})
target_link_libraries(cotime_python PRIVATE cotime::cotime)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX}/${package}
           OUTPUT_VARIABLE to_library)
set_target_properties(cotime_python PROPERTIES OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${package} INSTALL_RPATH "$ORIGIN/${to_library}")
install(TARGETS cotime_python DESTINATION ${package})

foreach(file IN ITEMS __init__.py _values.py _native.pyi py.typed)
  configure_file(cotime/${file} ${PROJECT_BINARY_DIR}/${package}/${file} COPYONLY)
  install(FILES cotime/${file} DESTINATION ${package})
endforeach()
