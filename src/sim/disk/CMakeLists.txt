cotime_library(sim_disk cotime_store)
