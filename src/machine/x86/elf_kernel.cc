#include "machine/x86/elf_kernel.h"

#include <elf.h>

#include <cstring>
#include <vector>

#include "machine/x86/system/layout.h"

namespace coppice::x86 {
namespace {

bool Fits(uint64_t start, uint64_t bytes, uint64_t end) {
  return start <= end && bytes <= end - start;
}

template <typename T>
std::optional<T> ReadAt(const PageTree& file, uint64_t offset) {
  if (!Fits(offset, sizeof(T), file.size_bytes())) return {};
  T value;
  file.Read(offset, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

// In order of address. Empty if any is unsound, or if they overlap.
std::vector<Elf64_Phdr> LoadableSegments(const PageTree& file, const Elf64_Ehdr& header) {
  std::vector<Elf64_Phdr> segments;
  uint64_t end = kLegacyRegion.end();
  for (uint64_t i = 0; i < header.e_phnum; ++i) {
    const auto it = ReadAt<Elf64_Phdr>(file, header.e_phoff + i * sizeof(Elf64_Phdr));
    if (!it) return {};
    if (it->p_type != PT_LOAD) continue;
    if (it->p_offset % kPageBytes != 0 || it->p_paddr % kPageBytes != 0 || it->p_paddr < end ||
        it->p_filesz > it->p_memsz || !Fits(it->p_offset, it->p_filesz, file.size_bytes()) ||
        !Fits(it->p_paddr, it->p_memsz, kDeviceHole.base)) {
      return {};
    }
    end = it->p_paddr + it->p_memsz;
    segments.push_back(*it);
  }
  return segments;
}

void Place(const PageTree& file, const Elf64_Phdr& segment, ElfKernel& kernel) {
  const uint64_t start = segment.p_paddr - kernel.address;
  uint64_t done = 0;
  for (; done + kPageBytes <= segment.p_filesz; done += kPageBytes) {
    kernel.pages.ShareFrom(file, PageAt(segment.p_offset + done), PageAt(start + done));
  }
  std::vector<std::byte> rest(segment.p_filesz - done);
  file.Read(segment.p_offset + done, rest);
  kernel.pages.Write(start + done, rest);
}

}  // namespace

absl::StatusOr<ElfKernel> ReadElfKernel(const PageTree& file) {
  const auto header = ReadAt<Elf64_Ehdr>(file, 0);
  if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0 ||
      header->e_ident[EI_CLASS] != ELFCLASS64 || header->e_machine != EM_X86_64) {
    return absl::InvalidArgumentError(
        "the kernel is not an x86-64 ELF file; it must be a vmlinux for amd64, not a bzImage");
  }
  const std::vector<Elf64_Phdr> segments = LoadableSegments(file, *header);
  if (segments.empty()) {
    return absl::InvalidArgumentError(
        "the kernel's segments must lie in its file, start on pages, and load in order between 1 "
        "MiB and the devices");
  }
  const uint64_t address = segments.front().p_paddr;
  const uint64_t bytes = segments.back().p_paddr + segments.back().p_memsz - address;
  if (header->e_entry - address >= bytes) {
    return absl::InvalidArgumentError("the kernel's entry is not a physical address within it");
  }
  ElfKernel kernel = {PageTree(file.pool(), PagesFor(bytes)), address, header->e_entry};
  for (const Elf64_Phdr& segment : segments) Place(file, segment, kernel);
  return kernel;
}

PageTree WriteElfKernel(const ElfKernel& kernel) {
  const struct {
    Elf64_Ehdr file;
    Elf64_Phdr segment;
  } headers = {.file = {.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB},
                        .e_machine = EM_X86_64,
                        .e_entry = kernel.entry_address,
                        .e_phoff = sizeof(Elf64_Ehdr),
                        .e_phnum = 1},
               .segment = {.p_type = PT_LOAD,
                           .p_offset = kPageBytes,
                           .p_paddr = kernel.address,
                           .p_filesz = kernel.pages.size_bytes(),
                           .p_memsz = kernel.pages.size_bytes()}};
  PageTree file(kernel.pages.pool(), 1 + kernel.pages.page_count());
  file.Write(0, std::as_bytes(std::span(&headers, 1)));
  for (uint64_t page = 0; page < kernel.pages.page_count(); ++page) {
    file.ShareFrom(kernel.pages, PageIndex{page}, PageIndex{1 + page});
  }
  return file;
}

}  // namespace coppice::x86
