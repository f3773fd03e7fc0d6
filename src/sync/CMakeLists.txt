cotime_library(sync)
