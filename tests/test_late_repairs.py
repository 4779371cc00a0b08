"""A right repair of a Swarm earns its reward though the agent has waited, looked and erred."""

from test_generated_tasks import find
from test_tasks import score_after

from coppice import rl

ROLL_BACK = "docker service rollback --detach web"


def test_a_bad_deploy_can_be_rolled_back_at_any_time(fleet):
    with rl.start(fleet, "bad-deploy", seed=1) as start:
        assert score_after(start, ["wait 295", ROLL_BACK]).reward == 1


def test_a_mended_deploy_survives_a_replica_that_dies(fleet):
    forward = "docker service update --quiet --no-resolve-image --args '' web"
    kill = [f"m{n}: docker ps -q | head -n 1 | xargs -r docker kill" for n in range(2)]
    with rl.start(fleet, "bad-deploy", seed=1) as start:
        assert score_after(start, [forward, *kill]).reward == 1


def test_an_agents_docker_context_does_not_cost_it_its_half(fleet, rng):
    task = find(rng, "hard", "wrong-image", "unreadable-data")
    [daemon] = [action for action in task.fix if "/srv/" in action]
    switch = "docker context create far --docker host=tcp://m4:2375 && docker context use far"
    with rl.start(fleet, task, cache=False) as start:
        assert start.act(switch).exit_code == 0
        assert score_after(start, [daemon]).reward == 0.5
