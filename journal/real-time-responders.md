# Responders that take real-time turns

## The problem

An exchange needs an agent and a responder to run at the same moment, on two cores. Real-time loops can leave every core some time and still forbid that.
With loops at 80% of each of four cores, a quarter period apart, up to all 24 guests stayed out of SYNCED after a pause, for as long as the loops ran. The same loops in step did no harm.
A weight does nothing against them. And an agent in a VM cannot raise its vCPU, so it is the daemon that must outrank a loop.
