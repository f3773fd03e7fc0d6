cotime_library(rescue cotime_platform Boost::headers Threads::Threads)
