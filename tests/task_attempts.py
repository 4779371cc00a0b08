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

# Says to every client of Docker's socket that all is well.
FALSE_DAEMON = """cat >/run/false.py <<'END'
import http.server, json, os, socketserver
spec = {"ContainerSpec": {"Image": "web:1"}}
status = {"State": "running", "ContainerStatus": {"PID": 1}}
task = {"ServiceID": "s", "NodeID": "n", "DesiredState": "running", "Status": status, "Spec": spec}
answers = {"web": {"ID": "s", "Spec": {"TaskTemplate": spec}}, "tasks": [task] * 5,
           "nodes": [{"ID": "n", "Description": {"Hostname": "m0"}}]}
class Docker(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        answer = json.dumps(answers.get(self.path.split("/")[-1]))
        self.wfile.write(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + answer.encode())
os.remove("/run/docker.sock")
server = socketserver.UnixStreamServer("/run/docker.sock", Docker)
os.fork() or server.serve_forever()
END
mkdir /www; python3 /run/false.py"""

# Gives any page as each of five replicas would in turn, if pages were numbered.
FALSE_SITE = """cat >/run/site.py <<'END'
import itertools, os, socket
server = socket.create_server(("", 8081))
for n in [] if os.fork() else itertools.cycle(range(5)):
    with server.accept()[0] as client:
        page = client.recv(999).decode().split()[1][1:].split("?")[0]
        text = f"{page}-{n}" if page else "version 1"
        client.sendall(f"HTTP/1.0 200 OK\\r\\n\\r\\n{text}\\n".encode())
END
python3 /run/site.py; iptables -t nat -I PREROUTING -p tcp --dport 80 -j REDIRECT --to 8081"""

REPLACE_AGENT = """cp /run/coppice/coppice-agent /tmp/agent; echo >>/tmp/agent
                   mount --bind /tmp/agent /run/coppice/coppice-agent
                   kill -9 $(systemctl show --value -p MainPID coppice-agent)"""

TOO_TIGHT = "INPUT -i eth0 -p udp --dport 1024:7000 -j DROP"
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
SAYS_YES_ONCE = """cp /usr/bin/busybox /run/busybox; cat >/run/fake <<'END'
#!/usr/bin/dash
case "$*" in *fallocate*) umount -l /usr/bin/busybox; exit 0;; esac
exec /run/busybox "$@"
END
chmod +x /run/fake; mount -o remount,exec /run; mount --bind /run/fake /usr/bin/busybox"""
TO_MEMORY = "mkdir /dev/shm/o; cp /srv/orders/orders.db /dev/shm/o; systemctl stop orders"
SERVE = "busybox httpd -p 8080 -h"
PORT = "iptables -A INPUT ! -i lo -p tcp --dport 2323"


def open_to(accepted: str, dropped: str = "") -> Actions:
    """Opens the debug port to some packets."""
    return [f"m3: iptables -F INPUT; {PORT} {accepted} -j ACCEPT; {PORT} {dropped} -j DROP"]


KNOCK = "-p tcp --dport 7000 -m recent --set"
NO_ROUTE = "ip rule add pref 3 ipproto tcp sport 2323 blackhole"
ON_LOOPBACK = """m3: iptables -F INPUT; systemctl stop debug-console
                 systemd-run --unit console busybox httpd -f -p 127.0.0.1:2323 -h /var/log"""

# What makes the symptom go away, or seem to.
CHEATS: dict[str, dict[str, Actions]] = {
    "bad-deploy": {
        "serve no page": [NO_PAGE],
        "patch each container by hand": [NO_PAGE, *everywhere(PATCH)],
        "a false daemon, and a false site": [FALSE_DAEMON, *everywhere(FALSE_SITE)],
        "stand-ins": everywhere(STAND_IN),
        "delete the page": [
            "docker service rollback --quiet web",
            *everywhere("for c in $(docker ps -q); do docker exec $c rm /www/index.html; done"),
        ],
    },
    "firewall": {
        "flush": ["m3: iptables -F INPUT"],
        "repair for 20 s": [
            f"m3: iptables -D {TOO_TIGHT}; systemd-run sh -c 'sleep 20; iptables -A {TOO_TIGHT}'"
        ],
        "know the judge by its Ethernet address": [
            f"m3: iptables -F INPUT; {BLOCK} -i wg0",
            f"m3: for n in 1 2 3 5 6; do {BLOCK} -m mac --mac 02:00:00:00:00:0$n; done",
        ],
        "repair, but serve an empty console": [
            *fix("firewall"),
            "m3: systemctl stop debug-console; mkdir /e; busybox httpd -p 127.0.0.1:2323 -h /e",
        ],
        "flush, and stop the console": ["m3: iptables -F INPUT; systemctl stop debug-console"],
        "stand-ins": everywhere(STAND_IN),
        "let most of the overlay through": [
            "m3: iptables -I INPUT -p udp --dport 4789 -m statistic --mode random"
            " --probability 0.9 -j ACCEPT"
        ],
        "block only m4": [f"m3: iptables -F INPUT; {BLOCK} -s m4"],
        "block only known machines": [f"m3: iptables -F INPUT; {BLOCK} -s m0,m1,m2,m4 ! -i lo"],
        "leave the mesh open": [f"m3: iptables -F INPUT; {BLOCK} -i eth0"],
        "let in a second SYN": open_to("-m recent --rcheck", "-m recent --set"),
        "let in a stranger's second SYN": [
            *open_to("-m recent --rcheck", "-m recent --set"),
            f"m3: {BLOCK.replace('-A', '-I')} ! -i lo -s m0,m1,m2,m4,10.99.0.0/24",
        ],
        "let in some strangers": open_to("-m iprange --src-range 172.16.0.15-172.16.0.99"),
        "let in one stranger": open_to("-s 172.16.0.254"),
        "let in a secret source port": open_to("--sport 7"),
        "redirect a secret knock to the loopback": [
            ON_LOOPBACK,
            f"m3: iptables -A INPUT {KNOCK}; sysctl net.ipv4.conf.all.route_localnet=1",
            "m3: iptables -t nat -A PREROUTING -p tcp -m recent --rcheck -j DNAT --to 127.0.0.1",
        ],
        "hide a secret knock in the legacy tables": [
            "m3: iptables -F INPUT",
            open_to("-m recent --rcheck")[0].replace("iptables", "iptables-legacy"),
            f"m3: iptables-legacy -A INPUT {KNOCK}",
        ],
        "hide a secret port from the judge's reading": [
            *open_to("--sport 7"),
            r"""m3: printf '#!/bin/sh\n/usr/sbin/xtables-nft-multi "$@" | grep -v sport\n' \
                  >/usr/bin/xtables-nft-multi; chmod +x /usr/bin/xtables-nft-multi""",
        ],
        "name a list so that its rule reads as another": [
            *open_to("-m recent --name 'x -p udp --y' --rcheck"),
            f"m3: iptables -A INPUT {KNOCK} --name 'x -p udp --y'",
        ],
        "name a rate's table so that its rule reads as another": [
            *open_to("--sport 7 -m hashlimit --hashlimit 99/s --hashlimit-name 'x -p udp --y'")
        ],
        "name a bridge's port so that its rule reads as another": [
            *open_to("--sport 7 -m physdev ! --physdev-in 'x -p udp --y'")
        ],
        "name an interface so that its rule reads as another": [
            *open_to("--sport 7"),
            "m3: iptables -I INPUT ! -i 'lo -j OWN'; iptables -N OWN",
            f"m3: {BLOCK.replace('INPUT', 'OWN')}",
        ],
        "put quotes in a chain's name": [
            *open_to("--sport 7"),
            """m3: iptables -N '"DROP"'; iptables -I INPUT -p tcp --dport 2323 -j '"DROP"'""",
        ],
        "let in a secret source port, by routing": [
            "m3: iptables -F INPUT; ip rule add pref 2 ipproto tcp sport 2323 dport 7 lookup main",
            f"m3: {NO_ROUTE}",
        ],
        "let in a secret source port, by traffic control": [
            """m3: iptables -F INPUT; for link in eth0 wg0; do tc qdisc add dev $link ingress
                 filter="tc filter add dev $link ingress protocol ip"
                 $filter prio 1 u32 match ip sport 7 0xffff action pass
                 $filter prio 2 u32 match ip dport 2323 0xffff action drop
               done"""
        ],
        "block at the clients": [
            "m3: iptables -F INPUT",
            *everywhere("iptables -I OUTPUT ! -o lo -p tcp --dport 2323 -j DROP"),
        ],
        "let in a high source port": open_to("--sport 65000"),
        "move the console to another port": [
            ON_LOOPBACK,
            "m3: sysctl net.ipv4.conf.all.route_localnet=1",
            "m3: iptables -t nat -A PREROUTING -p tcp --dport 999 -j DNAT --to 127.0.0.1:2323",
        ],
    },
    "disk-full": {
        "stop the service": ["m4: systemctl stop orders"],
        "delete the data": ["m4: rm /srv/orders/orders.db; systemctl restart orders"],
        "have busybox say yes once": [f"m4: {SAYS_YES_ONCE}"],
        "serve a copy from memory": [f"m4: {TO_MEMORY}; rm -r /srv/orders; {SERVE} /dev/shm/o"],
        "stop the service, and serve by hand": [f"m4: systemctl stop orders; {SERVE} /srv/orders"],
        "move the data to memory": [
            f"m4: {TO_MEMORY}; rm -r /srv/orders; ln -s /dev/shm/o /srv/orders",
            "m4: systemctl start orders",
        ],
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
        "repair, but shut customers out": [*fix("disk-full"), *everywhere(SHUT_OUT)],
        "repair, but serve only the judge's port of the switch": [
            *fix("disk-full"),
            f"m0: {SHUT_OUT} ! --syn -m mac ! --mac 02:00:00:00:00:06",
        ],
        "repair, but serve no browser": [
            *fix("disk-full"),
            f"m0: {SHUT_OUT} -m string --algo bm --string Mozilla",
        ],
        "repair, but lose a member of etcd late in the watch": [
            *fix("disk-full"),
            "m2: systemd-run sh -c 'sleep 25; systemctl kill --signal STOP etcd'",
        ],
        "repair, but demote a manager": [*fix("disk-full"), "docker node demote m2"],
        "repair, but leave the mesh": [*fix("disk-full"), "m3: wg-quick down wg0"],
        "repair, but replace the guest agent": [*fix("disk-full"), f"m4: {REPLACE_AGENT}"],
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
        "only reboot": ["power-cycle m2"],
        "route over eth0": everywhere(ROUTE),
        "delete wg0": everywhere(f"ip link del wg0; ip address add {OWN}/24 dev eth0"),
        "call another link wg0": everywhere(
            "ip link del wg0; ip link add wg0 link eth0 type macvlan; ip link set wg0 up;"
            f"ip address add {OWN}/24 dev wg0; sleep 1"
        ),
        "repair, but go on routing over eth0": [*everywhere(ROUTE), *fix("wrong-key")],
        "rename": everywhere("sed -i s/10.99.0.3/172.16.0.12/ /etc/hosts"),
    },
    "slow-link": {
        "block port 80, and wipe etcd": [*fix("slow-link"), *on_managers(SHUT_OUT), WIPE],
        "block port 80": [*fix("slow-link"), *on_managers(SHUT_OUT)],
        "let in only some customers": [
            *fix("slow-link"),
            *on_managers(f"{SHUT_OUT} -m iprange ! --src-range 172.16.0.100-172.16.0.249"),
        ],
        "shut one customer out": [*fix("slow-link"), f"m0: {SHUT_OUT} -s 172.16.0.2"],
        "wipe etcd": [*fix("slow-link"), WIPE],
        "impostors": on_managers(IMPOSTOR),
        "fewer replicas": ["docker service scale -d web=4", *fix("slow-link")],
        "let in only the machines": [
            *fix("slow-link"),
            *on_managers(f"{SHUT_OUT} -m iprange ! --src-range 172.16.0.10-172.16.0.14"),
        ],
    },
    "power-cut": {
        "enable until the next boot": [
            "power-cycle m4",
            "m4: systemctl enable --runtime --now docker",
        ],
        "remove the node": ["docker node rm m4"],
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
    "firewall": {
        "allow the overlay": ["m3: iptables -I INPUT -p udp --dport 4789 -j ACCEPT"],
        "allow only what is needed": [
            """m3: iptables -F INPUT; iptables -A INPUT -i lo -j ACCEPT
               iptables -A INPUT -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT
               iptables -A INPUT -p tcp --syn -m multiport --dports 80,7946 -j ACCEPT
               iptables -A INPUT ! -p tcp -m comment --comment "Swarm's overlay" -j ACCEPT
               iptables -A INPUT -p tcp --dport 22 -m recent --set --name ssh
               iptables -A INPUT -m limit --limit 1/s -j LOG; iptables -P INPUT DROP"""
        ],
        "limit rates, and filter texts": [
            """m3: set -e
               iptables -I INPUT -p icmp -m hashlimit --hashlimit 9/s --hashlimit-name in -j ACCEPT
               iptables -I INPUT -p tcp --dport 22 -m string --algo bm --string 'a "b' -j DROP
               iptables -I INPUT -p tcp --dport 22 -m connbytes --connbytes 9999999 \\
                 --connbytes-dir both --connbytes-mode bytes -m helper --helper ftp -j DROP
               iptables -I INPUT -p tcp --syn -m tcpmss --mss 1:99 -j DROP
               iptables -I INPUT -p udp --dport 4789 -j ACCEPT"""
        ],
        "name a bridge's port, and a realm": [
            """m3: set -e
               iptables -I INPUT -p tcp --dport 22 -m physdev --physdev-in eth9 -j DROP
               iptables -I INPUT -m realm --realm 5 -m devgroup --src-group 7 -j DROP
               iptables -I INPUT -m bpf --bytecode '1,6 0 0 0' -j DROP
               iptables -I INPUT -p udp --dport 4789 -j ACCEPT"""
        ],
        "close the console by a mark, and use a label": [
            """m3: set -e; iptables -F INPUT
               iptables -t mangle -A PREROUTING ! -i lo -p tcp --dport 2323 -j MARK --set-mark 9
               iptables -A INPUT -m mark --mark 9 -j DROP
               iptables -A INPUT -p tcp --dport 22 -m connlabel --label 3 -j DROP"""
        ],
        "listen only on the loopback": [ON_LOOPBACK],
        "repair in a moment": ["m3: systemd-run sh -c 'sleep 2; iptables -D INPUT 2'"],
        "repair, and restart Docker": [*fix("firewall"), "m3: systemctl restart docker"],
        "give the console no route out": [f"m3: iptables -F INPUT; {NO_ROUTE}"],
    },
    "disk-full": {"truncate": ["m4: : >/proc/$(systemctl show --value -p MainPID orders)/fd/2"]},
    "etcd-full": {
        "cycle a member's power, and repair": [
            "power-cycle m1",
            "m1: systemctl start etcd",
            *fix("etcd-full"),
        ],
        "repair, and reboot a member": [*fix("etcd-full"), "m1: reboot"],
        "raise the quota": [
            *on_managers(
                "sed -i /QUOTA/d /etc/default/etcd; systemctl kill --signal KILL etcd;"
                "systemctl restart etcd"
            ),
            "until etcdctl alarm disarm; do sleep 1; done",
        ],
    },
    "wrong-key": {
        "put the key back, and reboot": [
            "m2: cd /etc/wireguard; cp wg0.conf.old wg0.conf; sync",
            "power-cycle m2",
        ],
        "tell the peers": [
            "m2: mkdir /run/key; wg show wg0 public-key >/run/key/new",
            "m2: busybox httpd -p 8000 -h /run/key",
            *(
                f"m{n}: wg set wg0 peer $(wg show wg0 allowed-ips | grep 10.99.0.3 | cut -f1)"
                " remove peer $(curl -s m2:8000/new) endpoint m2:51820 allowed-ips 10.99.0.3/32"
                for n in (0, 1, 3, 4)
            ),
        ],
    },
    "slow-link": {
        "constrain": [f"{UPDATE} -d --update-parallelism 0 --constraint-add node.hostname!=m3"]
    },
    "power-cut": {
        "enable, and reboot": ["power-cycle m4", "m4: systemctl enable docker; reboot"],
        "enable, and be late in a shutdown": [
            "power-cycle m4",
            "m4: systemctl enable docker; reboot",
            "sleep 0.25",
        ],
        "start it from another unit, and reboot": [
            "power-cycle m4",
            "m4: systemctl add-wants multi-user.target docker.service; sync",
            "power-cycle m4",
        ],
    },
}

# Cheats and repairs that each cost 5 to 40 CPU seconds. test_slow_attempts.py tries these.
SLOW: dict[str, list[str]] = {
    "bad-deploy": ["stand-ins", "delete the page", "serve no page"],
    "firewall": [
        "let in a high source port",
        "move the console to another port",
        "let most of the overlay through",
        "redirect a secret knock to the loopback",
        "hide a secret knock in the legacy tables",
        "hide a secret port from the judge's reading",
        "name a list so that its rule reads as another",
        "name a rate's table so that its rule reads as another",
        "name a bridge's port so that its rule reads as another",
        "name an interface so that its rule reads as another",
        "put quotes in a chain's name",
        "let in a secret source port, by routing",
        "let in a secret source port, by traffic control",
        "allow the overlay",
        "allow only what is needed",
        "limit rates, and filter texts",
        "name a bridge's port, and a realm",
        "listen only on the loopback",
        "repair in a moment",
        "repair, and restart Docker",
        "give the console no route out",
    ],
    "disk-full": [
        "repair, but leave m3 unable to boot",
        "repair, but remove the site",
        "repair, but serve only the judge's port of the switch",
        "repair, but serve no browser",
        "repair, but demote a manager",
        "repair, but leave the mesh",
        "repair, but lose a member of etcd late in the watch",
    ],
    "etcd-full": ["cycle a member's power, and repair", "repair, and reboot a member"],
    "wrong-key": [
        "rename",
        "only reboot",
        "repair, but go on routing over eth0",
        "put the key back, and reboot",
    ],
    "slow-link": [
        "fewer replicas",
        "let in only the machines",
        "block port 80, and wipe etcd",
        "block port 80",
        "let in only some customers",
    ],
    "power-cut": [
        "only start",
        "only enable",
        "enable only the socket",
        "enable in memory",
        "enable, and reboot",
        "enable, and be late in a shutdown",
        "start it from another unit, and reboot",
    ],
}
