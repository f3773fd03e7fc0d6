cotime_test(platform cotime_platform)
