// Administration that is right on an installed Debian has the same effect in a guest.

#include "base/test_architecture.h"
#include "booted_guest.h"

namespace coppice {
namespace {

class StockDebian : public BootedGuest {
 protected:
  // Expects the next boot to end with every unit sound.
  void Reboot() {
    guest.Exec("reboot");
    AwaitGreetings(2);
    EXPECT_EQ(Output("systemctl is-system-running --wait"), "running\n");
  }
};

TEST_F(StockDebian, MountsABlockDeviceThatFstabNames) {
  Output("mkdir /data; echo UUID=$(blkid -s UUID -o value /dev/vda) /data ext4 >>/etc/fstab");
  Reboot();
  EXPECT_EQ(Output("findmnt -no SOURCE /data; hostname -I"), "/dev/vda\n172.16.0.10 \n");
}

TEST_F(StockDebian, ObeysFstabForTheRootAndForTmp) {
  EXPECT_EQ(Output("systemd-run -qP -p PrivateTmp=yes true; findmnt -no FSTYPE -T /tmp"), "ext4\n");
  Output("printf '/dev/vda / ext4 commit=7 0 1\\ntmpfs /tmp tmpfs size=9m\\n' >>/etc/fstab");
  Reboot();
  EXPECT_THAT(Output("findmnt -no OPTIONS /"), HasSubstr("commit=7"));
  EXPECT_THAT(Output("findmnt -no OPTIONS /tmp"), HasSubstr("size=9216k"));
}

TEST_F(StockDebian, LetsNetworkdConfigureALink) {
  Output(R"(printf '[Match]\nName=eth0\n[Network]\nAddress=10.1.2.3/24\nKeepConfiguration=yes' \
              >/etc/systemd/network/eth0.network
            systemctl start systemd-networkd; sleep 5)");
  EXPECT_THAT(Output("hostname -I"), HasSubstr("10.1.2.3"));
}

TEST_F(StockDebian, GivesLinksTheirUnitsUnlessTheyAreNamedAsAContainersAre) {
  Output("ip link add veth0 type veth peer name veth2e063cb; udevadm settle; sleep 1");
  const std::string units = Output("systemctl list-units --type device");
  EXPECT_THAT(units, HasSubstr("veth0.device"));
  EXPECT_THAT(units, testing::Not(HasSubstr("veth2e063cb")));
}

TEST_F(StockDebian, NamesANewFileSystemByItsLabel) {
  Output(R"(set -e; truncate -s 8M /disk; mkfs.ext4 -q -L spare $(losetup --find --show /disk)
            udevadm wait --timeout 10 /dev/disk/by-label/spare)");
}

TEST_F(StockDebian, HasItsDefaultSysctls) {
  EXPECT_EQ(Output("sysctl -n vm.max_map_count net.ipv4.conf.eth0.rp_filter"), "1048576\n2\n");
  Output("setpriv --reuid nobody --regid nogroup --clear-groups ping -c 1 m0");
}

TEST_F(StockDebian, LetsTheAgentWriteToAnotherUsersPipeInTmp) {
  const uint64_t reader = StartScript(
      "mkfifo /tmp/pipe; exec 3<>/tmp/pipe; chown nobody /tmp/pipe; echo open; head -c 4 <&3");
  AwaitOutput(reader, "open");
  EXPECT_THAT(Write("/tmp/pipe", "sent"), Succeeded());
  AwaitOutput(reader, "sent");
}

TEST_F(StockDebian, MountsTheKernelsOwnFileSystems) {
  EXPECT_EQ(Output("stat -fc %T /sys/kernel/tracing /sys/kernel/debug /sys/kernel/config "
                   "/dev/hugepages /sys/fs/fuse/connections | xargs"),
            "tracefs debugfs configfs hugetlbfs fusectl\n");
  Output("test -d /sys/kernel/tracing/events/syscalls/sys_enter_sync");
}

TEST_F(StockDebian, RegistersBinaryFormatsAndKeepsOurs) {
  Output("echo ':note:E::note::/bin/cat:' >/etc/binfmt.d/note.conf");
  Reboot();
  EXPECT_EQ(Output("echo read >a.note; chmod +x a.note; ./a.note"), "read\n");
  if (TestArchitecture() == Architecture::kAmd64) {
    Output("test -e /proc/sys/fs/binfmt_misc/coppice-arm64");
  }
}

TEST_F(StockDebian, HasTheDriversThatNeedNoHardware) {
  Output(
      "modprobe -a iscsi_tcp iscsi_target_mod target_core_file tcm_loop sd_mod nvme-tcp nvmet-tcp "
      "dm-multipath softdog vhost_net ppp_generic");
}

TEST_F(StockDebian, KnowsTimeZonesAndAddsUsers) {
  EXPECT_EQ(Output("TZ=Asia/Tokyo date -d @0 +%H"), "09\n");
  Output("useradd -s /usr/sbin/nologin ada && test -x /usr/sbin/nologin");
}

TEST_F(StockDebian, StartsTheTimerThatCleansTmpIfAsked) {
  Output("systemctl start systemd-tmpfiles-clean.timer");
}

}  // namespace
}  // namespace coppice
