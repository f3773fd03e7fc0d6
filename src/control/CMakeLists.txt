cotime_library(control Boost::headers nlohmann_json::nlohmann_json Threads::Threads)
