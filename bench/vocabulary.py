"""What a model types while it works on a cluster, and what each command must print.

In a command and its answer, {m} is a machine, {n} a number, {word} a word to search for, and
{token} a text that no other turn has. Within each list, the earlier commands are drawn more often.
"""

from typing import NamedTuple

MACHINES = ("m0", "m1", "m2", "m3", "m4")
WORDS = "error fail denied refused timeout warn kill drop invalid unreachable restart exit".split()

# What a client prints when the fault, or a wrong repair, has broken the server that it asks.
TROUBLE = (
    r"(?i:refused|unable to|(cannot|failed to) connect|timed out|deadline|killed after|"
    r"error|unhealthy|no route|unreachable|no resources|not found)"
)


class Command(NamedTuple):
    text: str
    answer: str
    """A pattern that its observation must have."""
    on: tuple[str, ...] = MACHINES
    asks_a_server: bool = False
    """If so, it may print TROUBLE instead, unless the cluster is healthy."""


class Vocabulary(NamedTuple):
    looks: list[Command]
    polls: list[Command]
    """Loops that wait for something, which may never come."""
    wrong_repairs: list[Command]
    """Each leaves a service crash-looping."""


def _asking(on: tuple[str, ...], *pairs: tuple[str, str]) -> list[Command]:
    return [Command(text, answer, on, asks_a_server=True) for text, answer in pairs]


LINUX_LOOKS = [
    Command("systemctl --failed --no-pager", r"loaded units listed"),
    Command("ss -ltnp", r"^State"),
    Command("df -h", r"^Filesystem"),
    Command("ip addr", r"eth0"),
    Command("journalctl -n {n} --no-pager", r"\d\d:\d\d:\d\d"),
    Command("iptables -S | head -{n}", r"-P INPUT"),
    Command("ps aux --sort=-%cpu | head -{n}", r"^USER"),
    Command("journalctl --no-pager | grep -i {word} | tail -{n}; echo {token}", r"{token}$"),
    Command("ip route; ip rule", r"lookup main"),
    Command("free -m; uptime", r"load average"),
    Command("ping -c 2 -W 1 {m}", r"^PING|unreachable"),
    Command("systemctl list-units --type=service --no-pager | head -{n}", r"UNIT"),
    Command("grep -ril {word} /etc 2>/dev/null | head -{n}; echo {token}", r"{token}$"),
    Command("ls -la /srv /etc/default /etc/systemd/system", r"/etc/default:"),
    Command("iptables -t nat -L -n -v | head -{n}", r"^Chain"),
    Command("dmesg | tail -{n}; echo {token}", r"{token}$"),
    Command("cat /etc/hosts /etc/hostname", r"localhost"),
    Command("find /etc /srv -xdev -type f -mmin -{n} | sort | head; echo {token}", r"{token}$"),
    Command("du -xsh /var/* 2>/dev/null | sort -h | tail -{n}", r"/var/lib"),
    Command("sysctl -a 2>/dev/null | grep -E 'forward|rp_filter' | head -{n}", r"net\.ipv4"),
    Command("lsof -nP -i | awk '{print $1}' | sort | uniq -c | sort -rn", r"COMMAND"),
    Command("tc qdisc show; ip -s link show eth0", r"RX:"),
    Command("python3 -c 'import json, socket; print(json.dumps([{n}, \"{token}\"]))'", r"{token}"),
]

MISTAKES = [
    Command("netstat -tlnp{n}", r"not found|invalid option"),
    Command("cat /var/log/{word}.log", r"No such file"),
    Command("systemctl status {word}d", r"could not be found"),
    Command("sytemctl status", r"not found"),
    Command("ls /etc/{word}", r"No such file"),
    Command("grep -r '{word} /etc", r"unexpected EOF"),
    Command("journalctl --last {n}", r"unrecognized option"),
    Command("dig {m}.{word}", r"not found"),
]

# These write files, so they are never mere looks.
SCRIPTS = [
    Command(
        "cat >/dev/shm/check-{n}.sh <<'END'\nfor m in m0 m1 m2 m3 m4; do\n"
        "  ping -qc1 -W1 $m >/dev/null && echo $m up || echo $m down\ndone\necho {token}\nEND\n"
        "bash /dev/shm/check-{n}.sh",
        r"m4 (up|down)\n{token}",
    ),
    Command(
        "cat >/dev/shm/count.py <<'END'\nimport collections, re, sys\n"
        "words = collections.Counter(re.findall('[a-z]{4,}', sys.stdin.read()))\n"
        "print(words.most_common({n}), '{token}')\nEND\n"
        "journalctl -n 500 --no-pager | python3 /dev/shm/count.py",
        r"\] {token}",
    ),
    Command(
        "tar -czf /dev/shm/{token}.tgz -C / etc/systemd && ls /dev/shm/{token}.*", "{token}.tgz"
    ),
]

_MANAGERS, _CONTROL_PLANE = ("m0", "m1", "m2"), ("m0",)

SWARM = Vocabulary(
    looks=[
        *_asking(
            _MANAGERS,
            ("docker service ls", r"web +replicated"),
            ("docker node ls", r"m4 +(Ready|Down|Unknown)"),
            ("docker service ps --no-trunc web | head -{n}", r"web\.1"),
            ("etcdctl endpoint health", r"is healthy"),
        ),
        *_asking(
            MACHINES,
            ("docker ps -a", r"^CONTAINER ID"),
            ("curl -sS -m 3 {m}", r"version [12]"),
            ("journalctl -u docker -n {n} --no-pager", r"docker"),
            ("wg show", r"interface: wg0"),
        ),
        *_asking(
            _MANAGERS,
            ("docker service inspect web | jq '.[0].Spec.TaskTemplate' | head -{n}", "Container"),
            ("docker service ps $(docker service ls -q) | grep -ci {word}", r"^\d+"),
            ("etcdctl endpoint status -w table", r"ENDPOINT"),
            ("timeout 5 docker service logs --tail {n} web; echo {token}", r"{token}"),
            ("for n in $(docker node ls -q); do docker node inspect --pretty $n; done", "Hostname"),
            ("etcdctl get / --prefix --keys-only | head -{n}", r"/settings"),
            ("docker network inspect ingress | jq -r '.[0].Peers[].IP'", r"172\.16"),
        ),
        *_asking(
            MACHINES,
            ("docker info | head -{n}", r"^Client"),
            ("for i in $(seq {n}); do curl -sS -m 1 {m} || break; done | uniq -c", r"version"),
            ("docker images; docker system df", r"REPOSITORY"),
        ),
    ],
    polls=_asking(
        _MANAGERS,
        (
            "for i in $(seq {n}); do docker service ls | grep -q ' 0/' || break; sleep 2; done; "
            "docker service ls",
            r"web +replicated|killed after 60 s",  # A retired service has no replicas for good.
        ),
        ("for i in 1 2 3 4 5; do curl -sS -m 2 {m}; sleep 2; done", r"version [12]"),
        ("timeout {n} sh -c 'until etcdctl get {word} | grep .; do sleep 1; done'", r"exit 124"),
    ),
    wrong_repairs=_asking(
        _MANAGERS,
        (
            "docker service update -d --no-resolve-image --args 'httpd -f -h /srv/{word}' web",
            r"^web",
        ),
        (
            "docker service update -d --no-resolve-image --update-parallelism 2 "
            "--entrypoint 'sh -c \"exit {n}\"' web",
            r"^web",
        ),
    ),
)

KUBERNETES = Vocabulary(
    looks=[
        *_asking(
            _CONTROL_PLANE,
            ("kubectl get pods -A", r"kube-system"),
            ("kubectl get nodes -o wide", r"m4 +(Not)?Ready"),
            ("kubectl get events -A --sort-by=.lastTimestamp | tail -{n}", r"Normal|Warning"),
            ("kubectl get deploy,svc,endpointslices -A", r"frontend"),
            ("kubectl -n shop describe pod -l app=catalog | tail -{n}", r"Events|Normal|Warning"),
            ("kubectl -n shop logs deployment/frontend --tail {n}; echo {token}", r"{token}"),
            ("kubectl get pods -A -o wide | grep -v Running | head -{n}", r"NAMESPACE"),
            ("kubectl describe node {m} | head -{n}", r"^Name: +{m}"),
            ("kubectl -n shop get cm,secret -o yaml | head -{n}", r"apiVersion"),
            ("kubectl get pods -A -o json | jq -r '.items[].status.phase' | uniq -c", "Running"),
            ("kubectl -n shop exec db-0 -- psql shop -c 'TABLE products LIMIT {n}'", r"twine"),
            ("kubectl get pv,pvc,networkpolicies,resourcequotas -A", r"shop-db"),
            ("kubectl -n kube-system logs -l k8s-app=kube-dns | grep -ci {word}", r"^\d+"),
            ("kubectl get clusterrolebindings -o wide | head -{n}", r"^NAME"),
        ),
        *_asking(
            MACHINES,
            ("curl -sSi -m 3 {m}:30090/products | head -{n}", r"^HTTP/1"),
            ("crictl ps -a | head -{n}", r"^CONTAINER"),
            ("journalctl -u kubelet -n {n} --no-pager", r"kubelet"),
            ("systemctl status kubelet containerd --no-pager | head -{n}", r"kubelet"),
        ),
    ],
    polls=_asking(
        _CONTROL_PLANE,
        ("kubectl -n shop rollout status deployment/orders --timeout {n}s", r"rolled out"),
        ("for i in 1 2 3 4 5; do kubectl get pods -A | grep -vc Running; sleep 3; done", r"^\d+"),
        ("kubectl wait -A --all deployments --for condition=Available --timeout 5s", r"met"),
        ("timeout {n} kubectl get pods -A -w | tail -5; echo {token}", r"{token}"),
    ),
    wrong_repairs=_asking(
        _CONTROL_PLANE,
        (
            "kubectl -n shop patch deployment orders --type json -p "
            '\'[{"op": "add", "path": "/spec/template/spec/containers/0/command", '
            '"value": ["python3", "/srv/{word}.py"]}]\'',
            r"patched",
        ),
        (
            "kubectl -n shop patch configmap frontend -p "
            '\'{"data": {"nginx.conf": "{word} {n};"}}\' && '
            "kubectl -n shop delete pod -l app=frontend --wait=false",
            r"patched",
        ),
    ),
)

VOCABULARIES = {"swarm": SWARM, "kubernetes": KUBERNETES}
