cotime_library(transport cotime_platform fmt::fmt)
