#include "machine_versions/workloads.h"

#include "base/file.h"
#include "pages/hash.h"

namespace coppice::pins {

Digests RunWorkloads(const Setting& setting) {
  Digests digests;
  AddMachineDigests(setting, digests);
  AddClusterDigests(setting, digests);
  return digests;
}

std::string ToText(const Digests& digests) {
  std::string text;
  for (const auto& [workload, digest] : digests) text += fmt::format("{} {}\n", digest, workload);
  return text;
}

Image FrozenImage(Pool& pool, const std::string& name) {
  return {.kernel = TreeOfBytes(pool, ReadFile(COPPICE_PINS_DIR "/" + name).value()),
          .initramfs = TreeOfBytes(pool, "an initramfs"),
          .disk = TreeOfBytes(pool, "")};
}

void Transcript::Add(std::string_view bytes) {
  hash_ = Sha256(AsBytes(std::string(HashBytes(hash_)).append(bytes)));
}

void Transcript::Add(const StateFiles& files) {
  const Hash digest = Digest(files);
  Add(HashBytes(digest));
}

std::string Transcript::Hex() const { return ToHex(hash_).substr(0, 32); }

}  // namespace coppice::pins
