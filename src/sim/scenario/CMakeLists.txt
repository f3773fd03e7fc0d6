cotime_library(sim_scenario cotime_config Boost::boost)
