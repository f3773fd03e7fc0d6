cotime_test(rounds cotime_guest)
