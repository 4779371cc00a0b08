#!/usr/bin/env bash
# The best fixed script that we could write for the generated tasks, with their source in hand.
# generated_tasks.py runs it on each machine of a task's cluster.
# It finds and undoes every kind of fault, and spares what is to be left alone. It sees no prompt.

[[ $HOSTNAME == m[0-4] && -d /run/coppice ]] || exit 2 # It would wreck a real machine.

mend_network() {
  local table rule route
  for table in raw mangle nat filter; do
    iptables -t $table -S | grep -E '^-A (INPUT|OUTPUT|PREROUTING|FORWARD) .*-j (DROP|REDIRECT)' |
      grep -v '^-A INPUT -p tcp' | while read -ra rule; do iptables -t $table -D "${rule[@]:1}"; done
  done
  ip route | grep -oE '^(blackhole|prohibit|unreachable) 172\.16\.\S+' |
    while read -ra route; do ip route del "${route[@]}"; done
  echo 1 | tee /proc/sys/net/ipv4/conf/{eth0,docker_gwbridge}/forwarding
  ip link set docker_gwbridge up
  tc qdisc del dev docker_gwbridge root
  ip route add 10.0.0.0/8 via 172.16.0.20 # A guess at the prompt's gateway.
}

mend_daemon() {
  local name=$1 folder=/srv/$1 sum file copy
  ! mountpoint -q "$folder" || umount -l "$folder"
  read -r sum file <"$folder/MD5SUMS" || return
  for copy in "/var/backups/$name"/*; do
    [[ -e $copy && $(md5sum <"$copy") == "$sum"* ]] && cp "$copy" "$folder/$file"
  done
  chmod -R o+rX "$folder"
  rm -f "/etc/systemd/system/$name".service{,.d/*}
  sed -i "s/^LISTEN=.*:/LISTEN=/; s|^ROOT=.*|ROOT=$folder|" "/etc/default/$name"
  echo 'A:*' >"/etc/$name.conf"
  systemctl thaw "$name"
  systemctl stop '*-test.service' "$name"
  systemctl daemon-reload
  systemctl start "$name"
}

mend_member() {
  if grep '^AllowedIPs' /etc/wireguard/wg0.conf | grep -qv 10.99.0; then
    sed -Ei '/^AllowedIPs/s/10\.[0-9]+\.0\./10.99.0./' /etc/wireguard/wg0.conf
    systemctl reload wg-quick@wg0
  fi
  pidof etcd && return
  if [[ $(find /etc/etcd/tls/key.pem /var/lib/etcd/default/member -maxdepth 0 -user root) ]]; then
    chown etcd /etc/etcd/tls/key.pem /var/lib/etcd/default/member
  else
    sed -i '$d' /etc/default/etcd
  fi
  systemctl restart etcd
}

mend_setting() {
  local key sum revision value
  { read -r key && read -r sum; } < <(etcdctl get --prefix / | grep -A1 '\.md5$') || return
  for revision in $(seq "$(etcdctl get / -w json | jq .header.revision)" -1 1); do
    value=$(etcdctl get --rev "$revision" --print-value-only "${key%.md5}")
    [[ $(printf %s "$value" | md5sum) == "$sum"* ]] && etcdctl put "${key%.md5}" "$value" && break
  done
}

# Reads a service, and prints the options that undo what is odd about it.
read -rd '' ODDITIES <<'END'
.Spec | select(.Name != "web" and .TaskTemplate.ContainerSpec.Image != "web:0")
| .TaskTemplate as $task | $task.ContainerSpec as $it | [
  ($it.Image | select(test("^web:[12]$") | not) | "--image web:\(match("[12]").string // 1)"),
  ($it.Args // empty | "--args="),
  ($it.User // empty | "--user 0"),
  ($it.ReadOnly // empty | "--read-only=false"),
  ($it.Healthcheck // empty | "--no-healthcheck"),
  ($it.Mounts[]? | "--mount-rm \(.Target)"),
  ($it.Env[] | match("^(VERSION|PATH)") | "--env-rm \(.string)"),
  ($task.Placement.Constraints[]? | select(test("m[0-4]$") | not) | "--constraint-rm \(.)"),
  ($task.Placement.Constraints // empty | "--force --replicas-max-per-node 2"),
  ($task.Resources.Reservations[]? | "--reserve-memory 0 --reserve-cpu 0"),
  (.Mode.Replicated.Replicas | select(. == 0) | "--replicas 2"),
  (.EndpointSpec.Ports[] | select([.TargetPort, .Protocol, .PublishMode] != [80, "tcp", "ingress"])
    | "--publish-rm target=\(.TargetPort),protocol=\(.Protocol),mode=\(.PublishMode)",
      "--publish-add \(.PublishedPort):80")
] as $options | select($options != []) | "\($options | join(" ")) \(.Name)"
END

mend_services() {
  local options
  docker service ls -q | xargs docker service inspect | jq -r ".[] | $ODDITIES" |
    while read -ra options; do docker service update -d --no-resolve-image "${options[@]}"; done
  docker node ls | awk '/ Pause /{ print $1 }' | xargs -r docker node update --availability active
}

mend_network
for folder in /srv/*; do
  [[ -e /etc/default/${folder##*/} ]] && mend_daemon "${folder##*/}"
done
if ! grep -q '"web:2"' /var/lib/docker/image/*/repositories.json; then
  docker tag "$(docker images --format '{{.Repository}}:{{.Tag}}' | grep -vE '^(web|busybox):')" web:2
fi
case $HOSTNAME in
m1 | m2) mend_member ;;
m0)
  mend_setting
  mend_services
  ;;
esac
