cotime_test(rounds cotime_rounds)
