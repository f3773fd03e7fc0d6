cotime_library(sync cotime_records)
