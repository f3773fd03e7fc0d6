cotime_library(sim_scenario cotime_config cotime_guest cotime_host Boost::boost)
cotime_unity(cotime_sim_scenario)
