cotime_pytest(scenarios live PROCESSORS 4)
cotime_pytest(simulator live)
cotime_pytest(full_host live)
# A cost starts a wide test early, before narrow ones have scattered over the cores.
cotime_pytest(long_scenarios long PROCESSORS 8 COST 900)
cotime_pytest(scale long PROCESSORS 17 COST 1000)
cotime_pytest(full_hosts_long long PROCESSORS 10 COST 950)
cotime_pytest(stalled_vcpus long PROCESSORS 4 COST 800)
cotime_pytest(random_faults long PROCESSORS 4 COST 800)
