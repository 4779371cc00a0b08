// What a new boot makes of a disk that root has ruined.

#include "booted_guest.h"
#include "protocol/boot.h"

namespace coppice {
namespace {

using protocol::BootMode;

constexpr char kSystemd[] = "systemd";
constexpr char kAgentAlone[] = "coppice-agent";

struct Act {
  const char* name;
  const char* script;
  const char* process_1;              // In the first boot that brings the agent up.
  BootMode mode = BootMode::kNormal;  // Of that boot.
  bool keeps_disk = true;
};

#define AT_EVERY_BOOT(command)                                                               \
  "cd /etc/systemd/system; mkdir -p sysinit.target.wants; ln -s ../x.service "               \
  "sysinit.target.wants; printf '[Unit]\\nDefaultDependencies=no\\nBefore=sysinit.target\\n" \
  "[Service]\\nType=oneshot\\nExecStart=sh -c \"" command "\"' >x.service"

constexpr Act kActs[] = {
    {"MasksTheUnit", "ln -s /dev/null /etc/systemd/system/coppice-agent.service", kSystemd},
    {"ReplacesTheProgramInTheUnit",
     "cd /etc/systemd/system; mkdir coppice-agent.service.d; "
     "printf '[Service]\\nExecStart=\\nExecStart=sleep 1d' >coppice-agent.service.d/x.conf",
     kSystemd},
    {"DeletesAllUnits", "rm -rf /usr/lib/systemd/system /etc/systemd/system", kSystemd},
    {"BootsToEmergencyMode", "systemctl set-default emergency.target", kSystemd},
    {"StallsTheBoot", AT_EVERY_BOOT("sleep 1d"), kSystemd},
    {"MountsOverTheAgent", "echo none /run/coppice tmpfs ro 0 0 >>/etc/fstab", kSystemd},
    {"BlacklistsModules",
     "mkdir -p /etc/modprobe.d; for m in ext4 virtio_mmio virtio_blk virtio_console; do "
     "echo blacklist $m; done >/etc/modprobe.d/x.conf; rm -r /usr/lib/modules",
     kSystemd},
    {"DeletesTheShell", "rm /bin/sh /bin/dash", kSystemd},
    {"ReplacesInitWithASleeper",
     "rm /sbin/init; printf '#!/bin/sh\\nexec sleep 1d' >/sbin/init; "
     "chmod +x /sbin/init",
     "sleep"},
    {"DeletesInit", "rm /sbin/init", kAgentAlone},
    {"DeletesEverything", "rm -rf /bin /etc /lib /root /sbin /usr /var", kAgentAlone},
    {"ReplacesInitWithFalse", "ln -sf /bin/false /sbin/init", kAgentAlone, BootMode::kRescue},
    {"DeletesTheCLibrary", "rm /usr/lib/*/libc.so.6", kAgentAlone, BootMode::kRescue},
    {"BootsToPowerOff", "systemctl set-default poweroff.target", kAgentAlone, BootMode::kRescue},
    {"SuspendsAtEveryBoot", AT_EVERY_BOOT("echo freeze >/sys/power/state"), kAgentAlone,
     BootMode::kRescue},
    {"MakesInitWaitForAPipe", "rm /etc/hostname /etc/hosts; mkfifo /etc/hosts", kAgentAlone,
     BootMode::kRescue},
    {"PutsAFileInPlaceOfRun", "umount -l /run; rmdir /run || rm -r /run; touch /run; sync; exit",
     kAgentAlone, BootMode::kNormal, /*keeps_disk=*/false},
    {"ZeroesTheDisk",
     "mount -o remount,ro / || echo u >/proc/sysrq-trigger; sleep 1; "
     "dd if=/dev/zero of=/dev/vda bs=1M count=64 conv=fsync; exit",
     kAgentAlone, BootMode::kNormal, /*keeps_disk=*/false},
};

class PowerCycle : public BootedGuest {
 protected:
  // Whether an agent answers in that boot.
  bool Boot(BootMode mode) {
    guest.machine().Reset();
    agent.unsent().clear();
    if (mode != BootMode::kNormal) {
      agent.Send(Type::kBootMode, 0, protocol::Encode(static_cast<protocol::Count>(mode)));
    }
    const int before = agent.greetings();
    return guest.RunUntil([&] { return agent.greetings() > before; }, 15s);
  }

  void ExpectUsable(const std::string& process_1) {
    EXPECT_THAT(Write("/run/probe", "alive"), Succeeded());
    EXPECT_EQ(Read("/run/probe").output, "alive");
    EXPECT_EQ(Output("cat /proc/1/comm"), process_1 + '\n');
    EXPECT_EQ(Output("echo ${COPPICE_RESCUE:+rescue}"),
              process_1 == kAgentAlone ? "rescue\n" : "\n");
  }
};

class PowerCycleAfterRoot : public PowerCycle, public ::testing::WithParamInterface<Act> {};

TEST_P(PowerCycleAfterRoot, BringsTheAgentBack) {
  const Act& act = GetParam();
  Output(std::string("set -e; echo kept >/kept; ") + act.script + "; /run/coppice/sh -c sync");
  ASSERT_FALSE(act.mode != BootMode::kNormal && Boot(BootMode::kNormal));
  ASSERT_TRUE(Boot(act.mode)) << guest.console();
  ExpectUsable(act.process_1);
  EXPECT_EQ(Read("/kept").output, act.keeps_disk ? "kept\n" : "");
}

INSTANTIATE_TEST_SUITE_P(, PowerCycleAfterRoot, ::testing::ValuesIn(kActs),
                         [](const auto& info) { return info.param.name; });

TEST_F(PowerCycle, ARescueBootCanMendTheDisk) {
  Output("ln -sf /bin/false /sbin/init; sync");
  ASSERT_TRUE(Boot(BootMode::kRescue));
  EXPECT_THAT(guest.Exec("kill -9 -1"), Ended(Outcome::kFailed, ECONNRESET));
  EXPECT_EQ(Output("hostname"), "m0\n");
  EXPECT_THAT(guest.Wait(StartScript("tty", {.terminal = {24, 80}})), Succeeded());
  Output("ln -sf /usr/lib/systemd/systemd /sbin/init; sync");
  ASSERT_TRUE(Boot(BootMode::kNormal));
  ExpectUsable(kSystemd);
}

TEST_F(PowerCycle, ADisklessBootLeavesTheDiskToTheUser) {
  Output("echo kept >/kept; sync");
  ASSERT_TRUE(Boot(BootMode::kDiskless));
  ExpectUsable(kAgentAlone);
  EXPECT_THAT(guest.Wait(guest.Start({{"mount", "/dev/vda", "/mnt"}})), Succeeded());
  EXPECT_EQ(Read("/mnt/kept").output, "kept\n");
}

TEST_F(PowerCycle, AnOrdinaryBootLeavesNoStandbyRunning) {
  guest.RunFor(1s);
  EXPECT_EQ(Output("pgrep -cx coppice-agent"), "1\n");
}

}  // namespace
}  // namespace coppice
