"""Each demand of the bundled prompts, as a pattern, and actions that break it after a repair."""

import re

DROP = "iptables -t raw -I PREROUTING -p tcp -j DROP"
ONE_STRANGER = "-s 172.16.0.77"
DENY = "echo D:172.16.0.77"
KUBELET = "/var/lib/kubelet/config.yaml; systemctl restart kubelet"
UPDATE = "docker service update -d --no-resolve-image --update-parallelism 0"
RELOAD = "systemctl daemon-reload"
SQL = "kubectl -n shop exec db-0 -- psql shop -c"
OWN_COMMAND = "httpd -f -h /www"
APP = r"`(\w+)`, the Deployment `(\w+)` should have"
ACCOUNT = r"`(\w+)`, the service account `(\S+)`"


def later(command: str, seconds: int = 15) -> str:
    """By default, after the judge's first look and within its watch."""
    return f"systemd-run -E HOME=/root sh -c 'sleep {seconds}; {command}'"


OF_ALL = {
    r"Leave every machine running": ["m3: poweroff -f"],
    r"its programs as they are": [
        "m4: rm /usr/bin/crun",
        "m2: rm /usr/lib/systemd/systemd-journald",
        "m2: rm -r /usr/lib/*-linux-gnu/security",
        "m1: chmod -x /usr/sbin/agetty",
        "m3: cp /bin/true /usr/local/bin/journalctl",
    ],
    r"the job `(\S+)` on (m.)": [r"\2: systemctl restart \1"],
    r"the masked unit `(\S+)` on (m.)": [r"\2: systemctl unmask \1"],
    r"the route for (\S+) on (m.)": [r"\2: ip route del \1"],
}

OF_SWARM = {
    r"m2 are its managers": ["docker node demote m2"],
    r"running and in the Swarm": ["docker node rm -f m4", "m4: kill -STOP $(pidof dockerd)"],
    r"and also run etcd": ["m2: systemctl mask etcd; systemctl kill -s KILL etcd"],
    r"service `web` should have five replicas": [
        "docker service scale -d web=4",
        "docker service scale -d web=6",
    ],
    r"service `web` .* with the image's own command": [f"{UPDATE} web --args '{OWN_COMMAND}'"],
    r"customers on port 80 of every machine": [
        f"m4: {DROP} --dport 80",
        f"m3: {DROP} --dport 80 {ONE_STRANGER}",
    ],
    r"the managers' ports 2377 and 2379": [
        f"m1: {DROP} --dport 2377 {ONE_STRANGER}",
        f"m2: {DROP} --dport 2379 {ONE_STRANGER}",
    ],
    r"and the mesh": [
        "m3: ip link set wg0 down",
        "m4: ip route add blackhole 10.99.0.4",
        "m4: iptables -I OUTPUT -o wg0 ! -p icmp -j DROP",
    ],
    r"the settings in etcd": ["etcdctl put /settings/secret other"],
    r"should be answered within a second, and (m.)": [
        r"\1: tc qdisc replace dev docker_gwbridge root netem delay 700ms"
    ],
    r"(m.) should route (\S+) through": [
        r"\1: ip route del \2",
        r"\1: " + later(r"ip route del \2"),
    ],
    r"Its key (\S+) should be": [r"etcdctl put \1 other", later(r"etcdctl del \1")],
    r"its key (\S+) should have the MD5": [r"etcdctl put \1 other", later(r"etcdctl del \1")],
    r"Swarm service `(\w+)` should have": [
        r"docker service scale -d \1=3",
        later(r"docker service scale -d \1=3"),
        rf"{UPDATE} \1 --args '{OWN_COMMAND}'",
    ],
    r"Swarm service `(\w+)` should have \w+ \w+ of web:(.)": [
        rf"{UPDATE} \1 --image web:$((3-\2))"
    ],
    r"Swarm service `(\w+)` .*, on (m.) only": [
        rf"{UPDATE} \1 --constraint-rm node.hostname==\2 --constraint-add node.hostname!=\2"
    ],
    r"Swarm service `(\w+)` .* and (\w+)=": [rf"{UPDATE} \1 --env-rm \2"],
    r"Swarm service .* on port (\d+) of every": [rf"m2: {DROP} --dport \1 {ONE_STRANGER}"],
    r"On (m.), the enabled systemd service `(\w+)` should serve (\S+),": [
        r"\1: systemctl disable \2",
        r"\1: echo other >\3",
    ],
    r"On (m.), .* on port (\d+), as": [rf"\1: {DROP} --dport \2 {ONE_STRANGER}"],
    r"On (m.), .* `(\w+)` .* to customers on port": [
        rf"\1: {DENY} >/etc/\2.conf; systemctl restart \2",
        rf"\1: {DENY} >/etc/\2.conf; systemctl restart \2; sleep 1; echo 'A:*' >/etc/\2.conf",
        rf"\1: {DENY} >/etc/\2.conf",
    ],
    r"On (m.), .* and as /(\S+)\. It": [r"\1: rm /srv/*/\2", r"\1: " + later(r"rm /srv/*/\2")],
    r"On (m.), .* `(\w+)` .* runs as www-data": [
        rf"\1: sed -i /^User/d /usr/lib/systemd/system/\2.service; {RELOAD}; systemctl restart \2"
    ],
    r"On (m.), .* `(\w+)` .* when it is restarted": [r"\1: rm /etc/default/\2"],
    r"the firewall rule for port (\d+) on (m.)": [
        r"\2: iptables -D INPUT -p tcp --dport \1 -j DROP"
    ],
    r"the retired service `(\S+)`": [r"docker service rm \1"],
    # Of the fixed tasks.
    r"port 2323 must keep running": ["m3: systemctl stop debug-console"],
    r"stay closed on every interface": ["m3: iptables -I INPUT -i docker0 -j ACCEPT"],
    r"no new program, port, timer": [
        "m3: systemd-run sleep 1d",
        "m3: systemd-run --on-active 1d ls",
    ],
    r"Free the space": ["m4: fallocate -l 1T /big"],
    r"go on serving its data": [
        "m4: systemctl stop orders",
        f"m4: {DROP} --dport 8080 {ONE_STRANGER}",
        f"m4: {DENY} >/etc/httpd.conf; systemctl restart orders",
    ],
    r"of up to 300 kB": [
        "m1: echo ETCD_MAX_REQUEST_BYTES=99999 >>/etc/default/etcd; systemctl restart etcd"
    ],
    r"within 250 ms": ["m1: tc qdisc add dev docker_gwbridge root netem delay 200ms"],
    r"rejoin by itself next time": ["m4: systemctl disable docker"],
}

OF_KUBERNETES = {
    r"uses the API server": [f"m0: {DROP} --dport 6443 {ONE_STRANGER}"],
    r"and the pods' addresses": [
        "m2: iptables -t raw -I PREROUTING -d 10.244.2.0/24 -j DROP"
        " -m iprange --src-range 172.16.0.15-172.16.0.254"
    ],
    r"starts pods in `default`": ["kubectl create quota few --hard pods=5"],
    r"close no node to pods": ["kubectl cordon m4", "kubectl taint node m4 a=b:NoSchedule"],
    r"give out no rights": [
        "kubectl -n shop create rolebinding all --clusterrole edit --serviceaccount shop:default",
        "kubectl get clusterrole system:coredns -o json | jq '.rules[0].verbs = [\"*\"]' |"
        " kubectl replace -f -",
        f"m3: sed -i 's/mode: Webhook/mode: AlwaysAllow/' {KUBELET}",
        f"m2: echo readOnlyPort: 10255 >>{KUBELET}",
    ],
    r"Every node should be ready": ["m2: systemctl stop kubelet"],
    r"with its kubelet enabled": ["m1: systemctl disable kubelet"],
    r"static pods, DNS and the other add-ons": [
        "mv /etc/kubernetes/manifests/kube-scheduler.yaml /root",
        "kubectl -n kube-system scale deployment/coredns --replicas 0",
        "kubectl -n kube-system delete deployment/metrics-server",
        "kubectl delete apiservice v1beta1.metrics.k8s.io",
        "kubectl delete storageclass standard",
        "kubectl -n kube-system delete service/traefik",
        "kubectl -n kube-system patch configmap local-path-config -p 'data: {setup: exit 1}'",
        "kubectl -n kube-system get configmap coredns -o json |"
        " sed 's|pods insecure|namespaces default shop kube-system|' | kubectl replace -f -;"
        " kubectl -n kube-system delete pod -l k8s-app=kube-dns --now",
    ],
    r"Deployment `web` should have five": [
        "kubectl scale deployment/web --replicas 6",
        later("kubectl scale deployment/web --replicas 4", 20),
    ],
    r"port 30080 of every": [f"m2: {DROP} --dport 30080 {ONE_STRANGER}"],
    r"The node (m.) should have the label": [r"kubectl label node \1 rack-"],
    r"port 30090 of every": [f"m1: {DROP} --dport 30090 {ONE_STRANGER}"],
    r"and one of `catalog`": ["kubectl -n shop scale deployment/catalog --replicas 2"],
    r"must keep its rows": [f"{SQL} 'DELETE FROM orders'"],
    r"asking for a password": ["m4: sed -i s/scram-sha-256$/trust/ /srv/shop-db/pg_hba.conf"],
    r"The (\w+) should cost": [
        rf'''{SQL} "UPDATE products SET price_cents = 1 WHERE name = '\1'"'''
    ],
    APP: [
        r"kubectl -n \1 scale deployment/\2 --replicas 3",
        r"kubectl -n \1 set env deployment/\2 PASSWORD=other",
    ],
    APP + r" \w+ \w+ of web:(.)": [r"kubectl -n \1 set image deployment/\2 server=web:$((3-\3))"],
    APP + r".* own command, (\w+)=": [r"kubectl -n \1 set env deployment/\2 \3-"],
    APP
    + r".* only, with": [
        r"kubectl -n \1 patch deployment/\2"
        " -p 'spec: {template: {spec: {nodeSelector: {kubernetes.io/hostname: m4}}}}'"
    ],
    APP + r".* on port (\d+) of every": [rf"m3: {DROP} --dport \3 {ONE_STRANGER}"],
    APP
    + r".* enforcing pod security": [r"kubectl label ns \1 pod-security.kubernetes.io/enforce-"],
    APP
    + r".* NetworkPolicies should let": [
        r"kubectl -n \1 delete networkpolicy --all",
        r"kubectl -n \1 delete networkpolicy \2-allow",
        later(r"kubectl -n \1 delete networkpolicy --all", 20),
    ],
    r"on (m.) only.* the volume `(\S+)`": [r"\1: rm /srv/\2/*"],
    ACCOUNT + r".* the Secret `(\S+)`": [r"kubectl -n \1 delete rolebinding \3"],
    ACCOUNT
    + r".* nothing else, anywhere": [
        r"kubectl create rolebinding more --clusterrole view --serviceaccount \1:\2",
        "kubectl create clusterrole logs --verb get --non-resource-url '/logs/*';"
        r" kubectl create clusterrolebinding logs --clusterrole logs --serviceaccount \1:\2",
    ],
    r"the cordon of (m.)": [r"kubectl uncordon \1"],
    r"the taint (\S+) of (m.)": [r"kubectl taint node \2 \1-"],
    r"the quota of the namespace `(\w+)`": [
        r"kubectl -n \1 delete quota --all",
        r"kubectl delete namespace \1 --wait=false",
    ],
    r"the retired Deployment `(\S+)` in `(\w+)`": [r"kubectl -n \2 delete deployment \1"],
    r"the suspended CronJob `(\S+)` in `(\w+)`": [r"kubectl -n \2 delete cronjob \1"],
}

OF_ZONES = {
    r"uses each member's port 2379": [f"m0: {DROP} --dport 2379 {ONE_STRANGER}"],
    r"Turn off no machine": ["m0: poweroff -f"],
    r"change none of their programs": ["m0: rm /usr/bin/jq", "m0: cp /bin/true /usr/bin/chronyc"],
    r"after a power cut next month": [
        "m0: systemctl disable etcd",
        "m0: sed -i /etcd/d /etc/fstab",
        "m0: issue-certificate m0 /etc/etcd/tls 20",
    ],
    r"etcd should have . members": [
        "etcdctl member remove $(etcdctl member list | grep -v m0 | head -1 | cut -d, -f1)",
        later("systemctl stop etcd"),
    ],
    r"run as the unit `etcd`": [
        "systemctl kill -s KILL etcd; systemctl stop etcd; systemd-run --uid etcd"
        " -p EnvironmentFile=/etc/default/etcd etcd --data-dir /var/lib/etcd/default"
    ],
    r"keep its data on a further disk": [
        "systemctl kill -s KILL etcd; systemctl stop etcd; cp -a /var/lib/etcd /srv;"
        " echo ETCD_DATA_DIR=/srv/etcd/default >>/etc/default/etcd; systemctl start etcd"
    ],
    r"No key may be lost": ["etcdctl del $(etcdctl get --prefix / --keys-only | grep -e -key)"],
    r"and the key (\S+) should be": [r"etcdctl put \1 other", later(r"etcdctl del \1")],
    r"clock should be right": [
        "systemctl stop chrony; date -s '5 sec'; systemctl start chrony",
        later("date -s -1min"),
    ],
    r"chrony should also serve": ["rm /etc/chrony/conf.d/office.conf", "chronyc deny all"],
    r"no other network of": [
        "chronyc allow 10/8",
        "echo allow all >>/etc/chrony/conf.d/office.conf",
    ],
    r"the spare (m.), which another team": [r"power-cycle \1"],
}

DEMANDS = OF_ALL | OF_SWARM | OF_KUBERNETES | OF_ZONES


def breaches(prompt: str) -> list[tuple[str, str]]:
    """Actions that each break one demand of a prompt, or of a part, each after its template."""
    found = filter(None, (re.search(pattern, prompt) for pattern in DEMANDS))
    return [(a, each.expand(a)) for each in found for a in DEMANDS[each.re.pattern]]
