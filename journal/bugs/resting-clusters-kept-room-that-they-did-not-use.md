# Resting clusters kept room that they did not use

**A trainer that kept two of each 48 forks was refused at step 33, with a tenth of the budget in use. A host of 20 resting clusters could not be drained to an equal, empty one.
Resting clusters now give up their room as soon as another needs it.**

**Found by** a model that tested the core against its promises.

**Cause.** A resting cluster gave up three quarters of its reservation only when it was compressed, and that began only when memory was short. A large refused reservation reserved nothing, and so caused no shortage.
A drain also gave up at its first refusal, while the clusters that it had just moved had yet to rest.

**Fix.** Before the engine refuses a reservation, each cluster that has rested for 10 s shrinks its own to what it holds. A drain that is refused for memory asks again until 15 s after its last move.

**Cost.** A reservation that does not fit costs a walk over the clusters. A drain that really does not fit is refused 15 s later.

**Test.** `test_waiting_for_room.py`: `room_that_resting_clusters`. `test_draining.py`: `to_an_equal_host`.
