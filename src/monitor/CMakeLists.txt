cotime_library(monitor cotime_clock cotime_records nlohmann_json::nlohmann_json spdlog::spdlog)
