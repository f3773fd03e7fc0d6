cotime_test(regions cotime_regions)
