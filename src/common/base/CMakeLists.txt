add_library(cotime_base INTERFACE)
target_include_directories(cotime_base INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(cotime_base INTERFACE COTIME_VERSION="${PROJECT_VERSION}")
