#include "image/port.h"

#include "image/embedded.h"

namespace coppice::image {

const Port& PortOf(Architecture architecture) {
  static const Port riscv64 = {.objcopy = "riscv64-linux-gnu-objcopy",
                               .kernel_prefix = "/boot/vmlinux-",
                               .init = Riscv64Init(),
                               .programs = {{"coppice-agent", Riscv64Agent()}}};
  static const Port amd64 = {
      .objcopy = "x86_64-linux-gnu-objcopy",
      .kernel_prefix = "/boot/vmlinuz-",
      .kernel_is_packed = true,
      .boot_modules = {"binfmt_misc"},
      .init = Amd64Init(),
      .programs = {{"coppice-agent", Amd64Agent()}, {"coppice-foreign", Amd64Foreign()}}};
  return architecture == Architecture::kAmd64 ? amd64 : riscv64;
}

}  // namespace coppice::image
