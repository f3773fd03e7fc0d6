cotime_library(rounds cotime_ptp cotime_records cotime_sync Boost::headers)
