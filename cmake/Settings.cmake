# Build options, compiler flags and the helper that declares an internal library.

option(COTIME_PROGRAMS "Build the daemon, agent, tool and simulator, not just libcotime" ${PROJECT_IS_TOP_LEVEL})
option(COTIME_PYTHON "Build the Python package" ${COTIME_PROGRAMS})
option(COTIME_TESTS "Build the tests, benchmarks and examples" OFF)
option(COTIME_STATIC_AGENT "Put the C++ libraries inside the agent, which then starts sooner" ON)
option(COTIME_WERROR "Treat warnings as errors" OFF)
set(COTIME_SANITIZE "" CACHE STRING "A value for -fsanitize=, such as address,undefined or thread")

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# The build tree mirrors an installation: bin/, lib/ and libexec/cotime/.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(COTIME_LIBEXEC_DIRECTORY ${PROJECT_BINARY_DIR}/libexec/cotime)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=) # Every clone then compiles to the same objects.
if(COTIME_WERROR)
  add_compile_options(-Werror)
endif()
if(COTIME_SANITIZE)
  add_compile_options(-fsanitize=${COTIME_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  # Under a sanitizer, GCC raises these by the page from inside std::regex and Asio.
  add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-tsan>")
  add_link_options(-fsanitize=${COTIME_SANITIZE})
endif()

find_package(Threads REQUIRED)
if(COTIME_PROGRAMS)
  find_package(Boost REQUIRED)
  find_package(CLI11 REQUIRED)
  find_package(fmt REQUIRED)
  find_package(nlohmann_json REQUIRED)
  find_package(PkgConfig REQUIRED)
  find_package(spdlog REQUIRED)
  find_package(tomlplusplus REQUIRED)
endif()

# cotime_library(name [dependencies...]) makes cotime_<name> from this folder's sources, less main.cpp.
function(cotime_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(cotime_${name} STATIC ${sources})
  target_link_libraries(cotime_${name} PUBLIC cotime_base ${ARGN})
endfunction()

# Adds every subfolder that has a CMakeLists.txt.
function(cotime_add_subfolders)
  file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Makes `target` depend on what has so far been added to the default build, in `folder` and below.
function(cotime_depend_on_folder target folder)
  get_directory_property(others DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(other IN LISTS others)
    get_target_property(excluded ${other} EXCLUDE_FROM_ALL)
    if(NOT excluded)
      add_dependencies(${target} ${other})
    endif()
  endforeach()
  get_directory_property(subfolders DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(subfolder IN LISTS subfolders)
    cotime_depend_on_folder(${target} ${subfolder})
  endforeach()
endfunction()
