cotime_test(ptp cotime_ptp)
