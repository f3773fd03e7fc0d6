cmake_minimum_required(VERSION 3.25)
project(cotime VERSION 0.8.0 LANGUAGES C CXX)

include(GNUInstallDirs)
include(cmake/Settings.cmake)
include(cmake/Layers.cmake)
include(cmake/Unity.cmake)

add_subdirectory(src/common/base)
add_subdirectory(src/protocol/records)
add_subdirectory(src/common/platform)
add_subdirectory(src/protocol/transport)
add_subdirectory(src/clock/page)
add_subdirectory(src/library/api)

if(COTIME_PROGRAMS)
  foreach(layer IN ITEMS
      protocol/regions clock/publish protocol/ptp servo/sync servo/rounds common/rescue storage/store common/config
      common/control monitor storage/events daemon agent hypervisor tools/qualify library/run tools/cli sim)
    add_subdirectory(src/${layer})
  endforeach()
  cotime_enforce_layers(common protocol clock servo library monitor storage hypervisor agent daemon tools sim)
  add_subdirectory(packaging)
endif()

if(COTIME_PYTHON)
  add_subdirectory(bindings/python)
endif()

if(COTIME_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(examples)
  add_custom_target(tested) # All but what follows, which only long tests run.
  cotime_depend_on_folder(tested ${PROJECT_SOURCE_DIR})
  add_subdirectory(bench)
endif()
