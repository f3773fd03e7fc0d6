cotime_test(publish OPTIMISED cotime_publish cotime::cotime)
