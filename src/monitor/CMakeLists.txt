cotime_library(monitor nlohmann_json::nlohmann_json spdlog::spdlog)
