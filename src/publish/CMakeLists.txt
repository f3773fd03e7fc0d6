# The agent's side of the clock page. It needs glibc 2.35, so it stays out of what libcotime is built from.
cotime_library(publish cotime_clock cotime_monitor cotime_transport)
