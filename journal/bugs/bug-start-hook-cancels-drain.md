# The chart's start hook cancelled a later drain

`test_chart_serves_through_a_restart_and_guards_disruptions` failed once: `admin drain` reported "node 5 is up, and holds 2879 buckets".

The stop hook drained a node, so the start hook had to undrain it. A start hook may not block, so it retried in the background every second.
A pod that was stopped within a second of the cluster's start had its drain cancelled by that retry, and stopped with its buckets.
The hook also cancelled an operator's own drain at every restart.

Ending the loop from the stop hook would have left a race with a request in flight. Instead, `admin drain --until-restart` stores the
incarnation, and the controller ends that drain when a later one registers. The start hook is deleted. `AdminTest.RestartEndsOnlyADrainUntilRestart` is the test.
