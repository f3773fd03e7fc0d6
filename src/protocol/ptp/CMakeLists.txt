cotime_library(ptp Boost::headers)
