cotime_library(rescue cotime_platform Boost::headers spdlog::spdlog Threads::Threads)
