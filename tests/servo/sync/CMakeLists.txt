# The rig also serves bench/sync_model.
add_library(sync_rig STATIC world.cpp rig.cpp)
target_include_directories(sync_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sync_rig PUBLIC cotime_clock cotime_rounds)

cotime_test(sync sync_rig PROCESSORS 1)
