cotime_test(regions cotime_regions PROCESSORS 1)
