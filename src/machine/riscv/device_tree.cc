#include "machine/riscv/device_tree.h"

#include <fmt/format.h>
#include <libfdt.h>

#include "base/invariant.h"

namespace coppice::riscv {
namespace {

using namespace std::string_view_literals;

enum Handle : uint32_t { kHartInterrupts = 1, kPlic };

// Writes nodes and properties in order. Its input is bounded, so libfdt has no reason to fail.
class Writer {
 public:
  Writer() {
    Check(fdt_create(fdt(), bytes_.size()));
    Check(fdt_finish_reservemap(fdt()));
  }

  template <typename Body>
  void Node(const std::string& name, Body body) {
    Check(fdt_begin_node(fdt(), name.c_str()));
    body();
    Check(fdt_end_node(fdt()));
  }

  // A node with a range of addresses.
  template <typename Body>
  void Node(std::string_view name, Region region, Body body) {
    Node(fmt::format("{}@{:x}", name, region.base), [&] {
      Addresses("reg", {region.base, region.bytes});
      body();
    });
  }

  void Bytes(const char* name, std::string_view value) {
    Check(fdt_property(fdt(), name, value.data(), value.size()));
  }
  void Flag(const char* name) { Bytes(name, ""); }
  void Text(const char* name, std::string_view value) { Bytes(name, std::string(value) + '\0'); }
  void Cells(const char* name, std::initializer_list<uint32_t> values) { BigEndian(name, values); }
  void Addresses(const char* name, std::initializer_list<uint64_t> values) {
    BigEndian(name, values);
  }

  std::string Finish() && {
    Check(fdt_finish(fdt()));
    bytes_.resize(fdt_totalsize(fdt()));
    return std::move(bytes_);
  }

 private:
  template <typename T>
  void BigEndian(const char* name, std::initializer_list<T> values) {
    std::string bytes;
    for (const T value : values) {
      for (int shift = 8 * sizeof(T) - 8; shift >= 0; shift -= 8) bytes += char(value >> shift);
    }
    Bytes(name, bytes);
  }

  static void Check(int result) { INVARIANT(result == 0); }
  void* fdt() { return bytes_.data(); }

  std::string bytes_ = std::string(kPageBytes, '\0');
};

void WriteCpus(Writer& w, uint64_t gigahertz) {
  w.Cells("#address-cells", {1});
  w.Cells("#size-cells", {0});
  w.Cells("timebase-frequency", {static_cast<uint32_t>(gigahertz * 1'000'000'000)});
  w.Node("cpu@0", [&] {
    w.Text("device_type", "cpu");
    w.Cells("reg", {0});
    w.Text("compatible", "riscv");
    w.Text("mmu-type", "riscv,sv39");
    w.Text("riscv,isa-base", "rv64i");
    w.Text("riscv,isa-extensions",
           "i\0m\0a\0f\0d\0c\0zicntr\0zicsr\0zifencei\0zba\0zbb\0zbs\0sstc\0svade"sv);
    w.Node("interrupt-controller", [&] {
      w.Text("compatible", "riscv,cpu-intc");
      w.Flag("interrupt-controller");
      w.Cells("#interrupt-cells", {1});
      w.Cells("phandle", {kHartInterrupts});
    });
  });
}

void WriteDevices(Writer& w, const BootRequest& request) {
  w.Node("plic", kPlicRegion, [&] {
    w.Text("compatible", "sifive,plic-1.0.0\0riscv,plic0"sv);
    w.Flag("interrupt-controller");
    w.Cells("#address-cells", {0});
    w.Cells("#interrupt-cells", {1});
    w.Cells("interrupts-extended", {kHartInterrupts, std::countr_zero(kExternalInterrupt)});
    w.Cells("riscv,ndev", {Plic::kSources - 1});
    w.Cells("phandle", {kPlic});
  });
  w.Node("serial", kUartRegion, [&] {
    w.Text("compatible", "ns16550a");
    w.Cells("clock-frequency", {3'686'400});
    w.Cells("interrupts-extended", {kPlic, kUartInterrupt});
  });
  for (unsigned slot = 0; slot < kSlotCount + request.data_disks; ++slot) {
    w.Node("virtio_mmio", {kVirtioRegion.base + slot * kVirtioSlotBytes, kVirtioSlotBytes}, [&] {
      w.Text("compatible", "virtio,mmio");
      w.Cells("interrupts-extended", {kPlic, VirtioInterrupt(slot)});
    });
  }
  if (!GenerationId::ExistsIn(request.machine_version)) return;
  w.Node("vmgenid", kGenerationIdRegion, [&] {
    w.Text("compatible", "microsoft,vmgenid");
    w.Cells("interrupts-extended", {kPlic, kGenerationIdInterrupt});
  });
}

}  // namespace

DeviceTree MakeDeviceTree(const BootRequest& request, const BootFile& initramfs) {
  Writer w;
  w.Node("", [&] {
    w.Cells("#address-cells", {2});
    w.Cells("#size-cells", {2});
    w.Text("compatible", "coppice,machine");
    w.Text("model", "Coppice");
    w.Node("chosen", [&] {
      w.Text("bootargs", request.kernel_arguments);
      w.Text("stdout-path", fmt::format("/serial@{:x}", kUartRegion.base));
      w.Bytes("rng-seed", std::string(kBootSeedBytes, '\0'));
      if (initramfs.page_count == 0) return;
      w.Addresses("linux,initrd-start", {initramfs.address});
      w.Addresses("linux,initrd-end", {initramfs.address + initramfs.page_count * kPageBytes});
    });
    w.Node("memory", {kRamBase, request.memory_bytes}, [&] { w.Text("device_type", "memory"); });
    w.Node("cpus", [&] { WriteCpus(w, request.cpu_gigahertz); });
    WriteDevices(w, request);
  });

  DeviceTree tree{std::move(w).Finish()};
  const char* fdt = tree.bytes.data();
  const void* seed = fdt_getprop(fdt, fdt_path_offset(fdt, "/chosen"), "rng-seed", nullptr);
  tree.seed_offset = static_cast<const char*>(seed) - fdt;
  return tree;
}

}  // namespace coppice::riscv
