#!/bin/sh
# Runs once, as the first process of a machine whose packages are unpacked, and finishes installing
# them. The builder follows it on the console.
set -eu
export PATH=/usr/sbin:/usr/bin HOME=/root DEBIAN_FRONTEND=noninteractive
export DEBCONF_NONINTERACTIVE_SEEN=true

# Packages must not think that systemd is running, nor start their services.
rm -r /run/systemd
printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
chmod +x /usr/sbin/policy-rc.d

preinst() {
  name=${1##*/}
  DPKG_MAINTSCRIPT_PACKAGE=${name%%:*} DPKG_MAINTSCRIPT_ARCH=@ARCH@ DPKG_MAINTSCRIPT_NAME=preinst \
    DPKG_MAINTSCRIPT_PACKAGE_REFCOUNT=1 DPKG_ADMINDIR=/var/lib/dpkg DPKG_ROOT='' \
    "/var/lib/dpkg/info/$name.preinst" install
}
configure() {
  dpkg --force-confold --force-unsafe-io --log=/dev/null --configure "$@"
}

# Every script assumes that there are users, the usual folders, and an awk.
preinst base-passwd
configure --force-depends base-passwd base-files mawk 2>/dev/null
for script in /var/lib/dpkg/info/*.preinst; do
  case $script in */base-passwd.* | */base-files.*) ;; *) preinst "${script%.preinst}" ;; esac
done
configure --pending

# Nothing runs by the calendar, since an idle machine should stay idle. These units do not start at
# boot, but they still start when something asks for them.
rm -rf /etc/systemd/system/timers.target.wants
mkdir /etc/systemd/system/timers.target.wants
for want in timers.target.wants/systemd-tmpfiles-clean.timer multi-user.target.wants/dbus.service \
  multi-user.target.wants/systemd-logind.service; do
  ln -sf /dev/null "/etc/systemd/system/$want"
done
# A mask silences the settings that its unit reads, so mask only what has no use on this board: a
# login on the console, a saved seed beside the entropy device, and the search for other hardware.
for unit in getty.target systemd-random-seed.service; do
  ln -sf /dev/null "/etc/systemd/system/$unit"
done
mkdir -p /etc/systemd/system-generators
for generator in getty gpt-auto hibernate-resume ssh tpm2; do
  ln -sf /dev/null "/etc/systemd/system-generators/systemd-$generator-generator"
done
# /tmp is on the disk. A line in /etc/fstab overrides a mask in this folder, but not one in /etc.
mkdir -p /usr/local/lib/systemd/system
ln -s /dev/null /usr/local/lib/systemd/system/tmp.mount

# Container runtimes name a link "veth" and seven or more random digits, so no setting can name one.
# Debian's rules would run a program and load a unit for each, at a sixth of the cost of a container.
mkdir -p /usr/local/lib/udev/rules.d
digit='[0-9a-f]'
random_name=veth$digit$digit$digit$digit$digit$digit$digit*
for rules in 50-udev-default 75-net-description 80-net-setup-link 99-systemd; do
  {
    echo "SUBSYSTEM==\"net\", KERNEL==\"$random_name\", GOTO=\"container_link\""
    cat /usr/lib/udev/rules.d/$rules.rules
    echo 'LABEL="container_link"'
  } >/usr/local/lib/udev/rules.d/$rules.rules
done

cat >/etc/sysctl.d/50-coppice.conf <<'END'
# Housekeeping that would wake an idle machine every second.
vm.compaction_proactiveness = 0
vm.stat_interval = 60
END

# Settings for the daemons that are written in Go, where they are installed.
configure_service() {
  unit=/usr/lib/systemd/system/$1.service
  [ -e "$unit" ] || return 0
  mkdir -p "$unit.d"
  cat >>"$unit.d/50-coppice.conf"
}
for service in containerd docker etcd; do
  configure_service $service <<'END'
[Service]
# Go's monitor thread sleeps for 20 microseconds at a time, and each wakeup costs two switches.
TimerSlackNSec=1ms
END
done
configure_service containerd <<'END'
# The runtime and the hooks that start each container inherit this, and exit before they collect.
Environment=GOGC=400
# Each shim collects twice a minute on four threads, which would spin while they wait for one CPU.
Environment=GODEBUG=gcstoptheworld=2
END

# Do now what systemd would on every member's first boot.
ldconfig
journalctl --update-catalog
/usr/lib/systemd/systemd-update-done

# What tells members apart is made when they boot.
rm -f /etc/hostname /etc/hosts /var/lib/dbus/machine-id
: >/etc/machine-id
: >/etc/resolv.conf
: >>/etc/fstab

rm -rf /usr/sbin/policy-rc.d /var/lib/dpkg/*-old /var/cache/debconf/*-old /tmp/*
sync
fstrim /
mount --options-mode ignore -o remount,ro /
echo o >/proc/sysrq-trigger
sleep 60
