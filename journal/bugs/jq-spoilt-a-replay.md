# A trajectory that went through jq did not replay

**jq writes 60.0 as 60, and an episode with a format error then ended with another digest.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** That step's record was written to the judge's machine as it had been parsed.

**Fix.** A replay makes each timeout a float.

**Cost.** Not timed. It is on the path of neither a fork nor a command.

**Test.** `test_eval.py: any_episode_replays`.
