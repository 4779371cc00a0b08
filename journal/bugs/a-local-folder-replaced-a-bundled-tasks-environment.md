# A folder named `swarm` changed every trainer's tasks

**One user's `./swarm` was used for a generated task, and cached as the base of all of them.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** `create` prefers a local folder to the bundled environment of its name, and the cache's key has only the name.

**Fix.** A bundled task asks for the bundled environment by a type of its own.

**Cost.** Not timed. It is on the path of neither a fork nor a command.

**Test.** `test_cached_starts.py: local_folder`.
