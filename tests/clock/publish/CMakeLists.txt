cotime_test(publish OPTIMISED PARTS 3 cotime_publish cotime::cotime)
