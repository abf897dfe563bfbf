# Where the time goes at full size

## Question

One machine with 32 cores runs a fortieth of the year, and there the processes compete for cores. It cannot show whether the year on
separate machines is limited by the workers' cores, a leader's thread, the disks or coordination. 260 machines are the fewest with a target (T2a).
