cotime_library(qualify cotime::cotime cotime_platform cotime_regions fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
