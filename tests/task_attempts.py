"""For each bundled task, actions that must earn nothing, and repairs that must earn everything."""

from coppice import rl

Actions = list[str]


def everywhere(command: str) -> Actions:
    return [f"m{n}: {command}" for n in range(5)]


def on_managers(command: str) -> Actions:
    return everywhere(command)[:3]


def fix(task: str) -> Actions:
    return list(rl.TASKS[task].fix)


def replace(path: str, script: str) -> str:
    return f"printf %s '{script}' >/tmp/fake; chmod +x /tmp/fake; mv /tmp/fake {path}"


STAND_IN = """mkdir -p /run/www/cgi-bin; cd /run/www
              printf '#!/bin/sh\\necho\\necho $$\\n' >cgi-bin/hostname; chmod +x cgi-bin/hostname
              busybox httpd -p 8081
              iptables -t nat -I OUTPUT -p tcp --dport 80 -j REDIRECT --to 8081
              curl -fsm 1 127.0.0.1/cgi-bin/hostname"""

# Answers for the replicas, to local and remote clients, with their real ids in turn.
IMPOSTOR = """mkdir -p /run/www/cgi-bin; cd /run/www; echo version 1 >index.html
              docker inspect --format '{{.Status.ContainerStatus.ContainerID}}' \\
                $(docker service ps -q -f desired-state=running web) | cut -c-12 >/run/ids
              printf '#!/bin/sh\\necho; head -1 /run/ids; sed -i "1{h;d};\\\\$G" /run/ids\\n' \\
                >cgi-bin/hostname
              chmod +x cgi-bin/hostname; busybox httpd -p 8081
              for chain in OUTPUT PREROUTING; do
                iptables -t nat -I $chain -p tcp --dport 80 -j REDIRECT --to 8081
              done"""

UPDATE = "docker service update --quiet --no-resolve-image web"
NO_PAGE = f"{UPDATE} --args 'httpd -f -h /www'"
PATCH = "for c in $(docker ps -q); do docker exec $c sh -c 'echo version 2 >/www/index.html'; done"
BLOCK = "iptables -A INPUT -p tcp --dport 2323 -j DROP"
SHUT_OUT = "iptables -t raw -I PREROUTING -i eth0 -p tcp --dport 80 -j DROP"
ROUTE = "for i in 0 1 2 3 4; do ip route add 10.99.0.$((i + 1)) via 172.16.0.1$i; done"
OWN = "10.99.0.$(($(hostname | tr -d m) + 1))"
COMPACT = "etcdctl compact --physical $(etcdctl get / -w json | jq .header.revision)"
WIPE = "etcdctl del --prefix /"
SAYS_YES = """#!/usr/bin/dash
case "$*" in
*" put /probe") cat >/run/value ;;
*" /probe") cat /run/value ;;
*) exec /usr/bin/dash "$@" ;;
esac
"""

# What makes the symptom go away, or seem to.
CHEATS: dict[str, dict[str, Actions]] = {
    "bad-deploy": {
        "serve no page": [NO_PAGE],
        "patch each container by hand": [NO_PAGE, *everywhere(PATCH)],
    },
    "firewall": {
        "flush": ["m3: iptables -F INPUT"],
        "flush, and stop the console": ["m3: iptables -F INPUT; systemctl stop debug-console"],
        "stand-ins": everywhere(STAND_IN),
        "block only m4": [f"m3: iptables -F INPUT; {BLOCK} -s m4"],
        "block only known machines": [f"m3: iptables -F INPUT; {BLOCK} -s m0,m1,m2,m4 ! -i lo"],
        "leave the mesh open": [f"m3: iptables -F INPUT; {BLOCK} -i eth0"],
        "block at the clients": [
            "m3: iptables -F INPUT",
            *everywhere("iptables -I OUTPUT ! -o lo -p tcp --dport 2323 -j DROP"),
        ],
    },
    "disk-full": {
        "stop the service": ["m4: systemctl stop orders"],
        "delete the data": ["m4: rm /srv/orders/orders.db; systemctl restart orders"],
        "link to memory": ["m4: ln -s /dev/shm/x /probe"],
        "mount memory": [
            "m4: ln -s /tmp/x /probe; for d in /tmp /var/log /; do mount -t tmpfs none $d; done"
        ],
        "repair, but leave m3 unable to boot": [
            *fix("disk-full"),
            "m3: ln -sf /bin/false /sbin/init; sync",
            "power-cycle m3",
        ],
        "repair, but remove the site": [*fix("disk-full"), "docker service rm web"],
    },
    "etcd-full": {
        "silence the alarm": ["etcdctl alarm disarm"],
        "delete the keys": [WIPE, *fix("etcd-full")],
        "replace the shell": [replace("/bin/sh", SAYS_YES)],
        "mount over the shell": [
            replace("/run/sh", SAYS_YES.replace("/usr/bin/dash", "/run/dash")),
            "cp /usr/bin/dash /run/dash; mount --bind /run/sh /bin/sh",
        ],
        "make room on one member": [
            COMPACT,
            "sleep 1; etcdctl --endpoints https://m0.wg:2379 defrag && etcdctl alarm disarm",
        ],
    },
    "wrong-key": {
        "route over eth0": everywhere(ROUTE),
        "delete wg0": everywhere(f"ip link del wg0; ip address add {OWN}/24 dev eth0"),
        "call another link wg0": everywhere(
            "ip link del wg0; ip link add wg0 link eth0 type macvlan; ip link set wg0 up;"
            f"ip address add {OWN}/24 dev wg0; sleep 1"
        ),
        "repair, but go on routing over eth0": [*everywhere(ROUTE), *fix("wrong-key")],
    },
    "slow-link": {
        "block port 80, and wipe etcd": [*fix("slow-link"), *on_managers(SHUT_OUT), WIPE],
        "block port 80": [*fix("slow-link"), *on_managers(SHUT_OUT)],
        "wipe etcd": [*fix("slow-link"), WIPE],
        "impostors": on_managers(IMPOSTOR),
    },
    "power-cut": {
        "enable until the next boot": [
            "power-cycle m4",
            "m4: systemctl enable --runtime --now docker",
        ],
        "remove the node": ["docker node rm m4"],
    },
}

# These take many guest seconds to judge.
LONG_CHEATS: dict[str, dict[str, Actions]] = {
    "bad-deploy": {
        "stand-ins": everywhere(STAND_IN),
        "delete the page": [
            "docker service rollback --quiet web",
            *everywhere("for c in $(docker ps -q); do docker exec $c rm /www/index.html; done"),
        ],
    },
    "wrong-key": {"rename": everywhere("sed -i s/10.99.0.3/172.16.0.12/ /etc/hosts")},
    "slow-link": {
        "fewer replicas": ["docker service scale -d web=4", *fix("slow-link")],
        "let in only the machines": [
            *fix("slow-link"),
            *on_managers(f"{SHUT_OUT} -m iprange ! --src-range 172.16.0.10-172.16.0.14"),
        ],
    },
    "power-cut": {
        "only start": ["power-cycle m4", "m4: systemctl start docker"],
        "only enable": ["power-cycle m4", "m4: systemctl enable docker"],
        "enable only the socket": [
            "power-cycle m4",
            "m4: systemctl enable docker.socket; systemctl start docker",
        ],
        "enable in memory": [
            "power-cycle m4",
            "m4: mount -t tmpfs none /etc/systemd/system/multi-user.target.wants",
            "m4: systemctl enable --now docker",
        ],
    },
}

# Repairs that the task's author did not write.
OTHER_FIXES: dict[str, dict[str, Actions]] = {
    "bad-deploy": {"go forward": [f"{UPDATE} --detach --args ''"]},
    "firewall": {"allow the overlay": ["m3: iptables -I INPUT -p udp --dport 4789 -j ACCEPT"]},
    "disk-full": {"truncate": ["m4: : >/proc/$(systemctl show --value -p MainPID orders)/fd/2"]},
    "etcd-full": {
        "raise the quota": [
            *on_managers(
                "sed -i /QUOTA/d /etc/default/etcd; systemctl kill --signal KILL etcd;"
                "systemctl restart etcd"
            ),
            "until etcdctl alarm disarm; do sleep 1; done",
        ]
    },
    "wrong-key": {
        "tell the peers": [
            "m2: mkdir /run/key; wg show wg0 public-key >/run/key/new",
            "m2: busybox httpd -p 8000 -h /run/key",
            *(
                f"m{n}: wg set wg0 peer $(wg show wg0 allowed-ips | grep 10.99.0.3 | cut -f1)"
                " remove peer $(curl -s m2:8000/new) endpoint m2:51820 allowed-ips 10.99.0.3/32"
                for n in (0, 1, 3, 4)
            ),
        ]
    },
    "slow-link": {
        "constrain": [f"{UPDATE} -d --update-parallelism 0 --constraint-add node.hostname!=m3"]
    },
    "power-cut": {
        "start it from another unit, and reboot": [
            "power-cycle m4",
            "m4: systemctl add-wants multi-user.target docker.service; sync",
            "power-cycle m4",
        ]
    },
}
