cmake_minimum_required(VERSION 3.25)
project(cotime VERSION 0.3.0 LANGUAGES C CXX)

include(GNUInstallDirs)
include(cmake/Settings.cmake)

add_subdirectory(src/base)
add_subdirectory(src/records)
add_subdirectory(src/platform)
add_subdirectory(src/clock)

if(COTIME_PROGRAMS)
  foreach(part IN ITEMS ptp transport sync rounds store config control monitor host guest cli sim)
    add_subdirectory(src/${part})
  endforeach()
  add_subdirectory(packaging)
endif()

if(COTIME_PYTHON)
  add_subdirectory(bindings/python)
endif()

if(COTIME_TESTS)
  enable_testing()
  foreach(part IN ITEMS tests bench examples experiments)
    add_subdirectory(${part})
  endforeach()
endif()
