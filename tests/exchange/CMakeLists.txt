cotime_test(exchange cotime_guest cotime_host)
