cotime_library(sim_virtual cotime_sim_report cotime_ptp cotime_sync Threads::Threads)
