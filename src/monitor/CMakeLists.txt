cotime_library(monitor cotime_clock cotime_regions cotime_ptp cotime_records nlohmann_json::nlohmann_json spdlog::spdlog)
cotime_unity(cotime_monitor)
