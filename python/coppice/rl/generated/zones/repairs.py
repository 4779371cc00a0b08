"""The actions with which a reference fix changes etcd's members. Each may be repeated.

The machines have no ssh, so m0 offers a machine its files once, on a port of that machine's own.
"""

from collections.abc import Sequence

from .layout import FIRST_MEMBERS

_STOP = "systemctl kill --signal KILL etcd; systemctl stop etcd"  # A leader would linger.
_SETTINGS = "/etc/default/etcd"


def _port(machine: str) -> int:
    return 7000 + int(machine[1:])


def _offer(machine: str) -> str:
    """For m0. It offers what is in /run/MACHINE, to be unpacked in /etc."""
    return f"""tar -cf /run/{machine}.tar -C /run/{machine} .
  systemd-run --quiet sh -c 'nc -Nl {_port(machine)} </run/{machine}.tar'
  sleep 0.5"""


def _if_offered(machine: str, script: str) -> str:
    return f"""{machine}: if nc m0 {_port(machine)} </dev/null >/run/offer.tar; then
  {_STOP}
  tar -xf /run/offer.tar -C /etc --no-overwrite-dir
  {script}
  chown -R etcd: /etc/etcd/tls /var/lib/etcd
  systemctl restart --no-block etcd
fi"""


def _id_of(machine: str) -> str:
    return f"$(etcdctl member list | grep -F //{machine}:2380 | cut -d, -f1)"


def regain_quorum() -> str:
    """Leaves m0 as the only member, if there is no quorum."""
    return f"""m0: if ! etcdctl --command-timeout 10s member list; then
  {_STOP}
  echo ETCD_FORCE_NEW_CLUSTER=true >>{_SETTINGS}
  systemctl start etcd
  sed -i /FORCE_NEW_CLUSTER/d {_SETTINGS}
fi"""


def remove_all_but(members: Sequence[str]) -> str:
    return f"""m0: until listed=$(etcdctl member list); do sleep 1; done
for id in $(grep -vE '//({"|".join(members)}):2380' <<<"$listed" | cut -d, -f1); do
  until etcdctl member remove $id; do sleep 1; done
done"""


def add(machine: str, disk: str = "data") -> list[str]:
    """Makes it a member with an empty disk, unless it is a healthy one already.

    etcd refuses to change its members until they have all been connected for 5 s.
    """
    invite = f"""m0: until etcdctl endpoint health; do sleep 1; done
id={_id_of(machine)}
if ! {{ test $id && etcdctl --endpoints https://{machine}:2379 endpoint health; }}; then
  until test -z "$id" || etcdctl member remove $id; do sleep 1; done
  until added=$(etcdctl member add {machine} --peer-urls https://{machine}:2380); do sleep 1; done
  issue-certificate {machine} /run/{machine}/etcd/tls
  mkdir -p /run/{machine}/{{default,systemd/system}}
  cp -r /etc/systemd/system/etcd.service.d /run/{machine}/systemd/system
  {{ sed s/m0/{machine}/ {_SETTINGS}; grep ^ETCD_ <<<"$added"; }} >/run/{machine}/default/etcd
  {_offer(machine)}
fi"""
    join = f"""umount -l /var/lib/etcd
  mkfs.ext4 -qF /dev/disk/by-id/virtio-{disk}
  sed -i '\\|/var/lib/etcd|d' /etc/fstab
  echo /dev/disk/by-id/virtio-{disk} /var/lib/etcd ext4 nofail >>/etc/fstab
  systemctl daemon-reload
  mount /var/lib/etcd"""
    start = [] if machine in FIRST_MEMBERS else [f"power-cycle {machine}", f"{machine}: true"]
    return [*start, invite, _if_offered(machine, join)]


def renew_certificate(machine: str) -> list[str]:
    issue = f"m0: issue-certificate {machine} /run/{machine}/etcd/tls\n  {_offer(machine)}"
    return [issue, _if_offered(machine, "sync")]
