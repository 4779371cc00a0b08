# A diagnosis had a likelier suspect

In a Swarm diagnosis with three parts, the network was at fault 40% of the time, and each other part 30%. A policy could gain a little by always naming it.
A task is now drawn again if its fault has changed which parts it has.

A quarter of the tasks get a fourth part, a Swarm service, but never beside a fault of the network. So every such fault had three parts, against three quarters of the others.

We found it by working out how often a statistical test would fail. It allowed a suspect 45% of about 770 tasks, which was meant to be 6.5 standard deviations away and was 2.8. It would have failed one run in 430.
A new test draws 50,000 sets of parts from a fixed seed, and allows a tenth over an equal share. One name in thirteen of the level `diagnosis` on `swarm` now gives another task. No release had that level.
