cotime_test(virtual cotime_sim_virtual)
cotime_pytest(fleet model)
cotime_pytest(scenarios model)
cotime_pytest(many_hosts long)
