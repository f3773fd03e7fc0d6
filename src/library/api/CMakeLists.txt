# What the daemon, the tools and the tests use too.
add_library(cotime_library STATIC bridge.cpp course.cpp kernel_clock.cpp quality.cpp sleeper.cpp translator.cpp)
target_link_libraries(cotime_library PUBLIC cotime_clock)

add_library(cotime SHARED api.cpp bridge_api.cpp cycle.cpp hold.cpp tick_timer.cpp translation_api.cpp wait.cpp watch.cpp)
add_library(cotime::cotime ALIAS cotime)
target_link_libraries(cotime PRIVATE cotime_library)
# Pairing two results into one vector store makes it wait for both, through memory.
target_compile_options(cotime PRIVATE -fno-tree-slp-vectorize)
# An application that links the archive may bind lazily, and a look-up takes more stack than a signal handler has.
foreach(part IN ITEMS cotime cotime_library cotime_clock cotime_platform)
  target_compile_options(${part} PRIVATE -fno-plt)
endforeach()
target_include_directories(cotime PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                         $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(cotime PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                   LINKER:--as-needed
                                   LINKER:-z,now  # No symbol is looked up during a read.
                                   # The SIGBUS handler stays, and a thread that has waited calls in as it exits.
                                   LINKER:-z,nodelete)
set_target_properties(cotime PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                                        LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

install(TARGETS cotime EXPORT cotime LIBRARY)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)

include(CMakePackageConfigHelpers)
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/cotime)
write_basic_package_version_file(cotime-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT cotime NAMESPACE cotime:: FILE cotime-config.cmake DESTINATION ${package_folder})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cotime-config-version.cmake DESTINATION ${package_folder})

# Relative paths, so that the file is right under any `cmake --install --prefix`.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE COTIME_PKGCONFIG_TO_PREFIX)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX}
           OUTPUT_VARIABLE COTIME_PREFIX_TO_INCLUDE)
configure_file(cotime.pc.in cotime.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cotime.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
