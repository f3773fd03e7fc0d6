cotime_library(regions cotime_platform cotime_transport fmt::fmt)
