// Linux runs this in place of a program for another architecture, to say what is wrong. Its own
// answer, "Exec format error", names no cause, and sends execvp on to read the file as a script.

#include <elf.h>
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "protocol/boot.h"

namespace coppice::foreign {
namespace {

constexpr int kCannotExecute = 126;  // As in a shell.

struct Platform {
  const char* name;
  int elf_class;
  int elf_machine;
};
constexpr Platform kPlatforms[] = {{"i386", ELFCLASS32, EM_386},
                                   {"x32", ELFCLASS32, EM_X86_64},
                                   {"arm", ELFCLASS32, EM_ARM},
                                   {"arm64", ELFCLASS64, EM_AARCH64},
                                   {"riscv64", ELFCLASS64, EM_RISCV}};

// The rules last for as long as the mount. systemd wants the usual place for a mount of its own.
// It replaces all rules with those in its settings, so these are written there too.
// Rules that are added later, such as an emulator's, come before these.
int Register() {
  constexpr char kRules[] = "/run/binfmt_misc";
  mkdir("/run/binfmt.d", 0755);
  const int settings = open("/run/binfmt.d/00-coppice.conf", O_WRONLY | O_CREAT, 0644);
  mkdir(kRules, 0755);
  if (mount("binfmt_misc", kRules, "binfmt_misc", 0, nullptr) != 0 || chdir(kRules) != 0) {
    perror(kRules);
    return 1;
  }
  const int rules = open("register", O_WRONLY);
  for (const Platform& platform : kPlatforms) {
    // The mask passes over all between the class and the machine. F makes it work in containers.
    constexpr char kSkipped[] = R"(\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00)";
    char rule[256];
    snprintf(rule, sizeof rule,
             R"(:coppice-%s:M::\x7fELF\x%02x%s\x%02x\x00:\xff\xff\xff\xff\xff%s\xff\xff:%s:F)",
             platform.name, platform.elf_class, kSkipped, platform.elf_machine, kSkipped,
             protocol::kForeignProgram);
    if (dprintf(rules, "%s", rule) < 0 || dprintf(settings, "%s\n", rule) < 0) {
      perror(kRules);
      return 1;
    }
  }
  return 0;
}

const char* PlatformOf(const char* program) {
  Elf32_Ehdr header = {};  // Both classes begin alike.
  if (read(open(program, O_RDONLY), &header, sizeof header) == sizeof header) {
    for (const Platform& it : kPlatforms) {
      if (it.elf_class == header.e_ident[EI_CLASS] && it.elf_machine == header.e_machine) {
        return it.name;
      }
    }
  }
  return "another architecture";
}

}  // namespace
}  // namespace coppice::foreign

// Linux gives it the program's path, and then that program's arguments. Init gives it none.
int main(int argc, char** argv) {
  using namespace coppice::foreign;
  if (argc < 2) return Register();
  fprintf(stderr, "%s is a program for %s, and this machine runs only those for amd64 (x86-64)\n",
          argv[1], PlatformOf(argv[1]));
  return kCannotExecute;
}
