cotime_library(transport cotime_platform cotime_records fmt::fmt)
