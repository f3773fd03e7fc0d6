cotime_test(judge cotime_sim_report)
