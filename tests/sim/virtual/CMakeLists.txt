cotime_test(virtual cotime_sim_virtual)
cotime_pytest(fleet model)
