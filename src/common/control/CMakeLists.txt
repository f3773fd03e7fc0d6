cotime_library(control cotime_platform Boost::headers nlohmann_json::nlohmann_json Threads::Threads)
# Asio uses fences that ThreadSanitizer cannot follow, but only in asynchronous calls, of which we make none.
target_compile_definitions(cotime_control PRIVATE BOOST_ASIO_DISABLE_FENCED_BLOCK)
