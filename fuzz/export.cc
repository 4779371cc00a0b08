// An export is a folder that any client can send. This damages the files of one. Whatever still
// loads must run, run alike with and without the translator, and give cuts that load again.

#include "base/temporary_folder.h"
#include "cluster/cluster.h"
#include "cluster/saved.pb.h"
#include "fuzz/blobs_in_memory.h"
#include "fuzz/fuzz.h"
#include "fuzz/machine/arena.h"
#include "fuzz/sample_cut.h"
#include "machine/code_cache.h"
#include "page_files/page_files.h"
#include "pages/pager.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

void DamageBytes(Tape& tape, std::string& bytes) {
  const uint8_t how = tape.Byte();
  const size_t offset = tape.Number(2) % (bytes.size() + 1);
  const auto overwrite = [&](size_t at, std::string_view with) {
    bytes.replace(at, with.size(), with);
  };
  switch (how % 8) {
    case 0: return bytes.resize(offset);
    case 1: bytes += tape.Piece(); return;  // In a protocol buffer, the last value wins.
    case 2: bytes.insert(offset, tape.Take(how / 8)); return;
    case 3: return overwrite(offset, tape.Take(how / 8));
    default:
      const uint64_t word = Dice(tape.Number(2)).Edgy();
      overwrite(offset / 8 * 8, AsText(std::as_bytes(std::span(&word, 1))));
  }
}

// Changes one field, at any depth.
void DamageField(Dice& dice, google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& to = *message.GetReflection();
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  const Field* field = type.field(static_cast<int>(dice.Below(type.field_count())));
  const uint64_t value = dice.OneIn(2) ? dice.Below(20) : dice.Edgy();
  if (field->is_repeated()) {
    if (field->cpp_type() != Field::CPPTYPE_MESSAGE) return;
    const int size = to.FieldSize(message, field);
    const int index = static_cast<int>(value % (size + 1));
    return DamageField(dice, index == size ? *to.AddMessage(&message, field)
                                           : *to.MutableRepeatedMessage(&message, field, index));
  }
  switch (field->cpp_type()) {
    case Field::CPPTYPE_MESSAGE: return DamageField(dice, *to.MutableMessage(&message, field));
    case Field::CPPTYPE_UINT64: return to.SetUInt64(&message, field, value);
    case Field::CPPTYPE_INT64: return to.SetInt64(&message, field, static_cast<int64_t>(value));
    case Field::CPPTYPE_UINT32: return to.SetUInt32(&message, field, value);
    case Field::CPPTYPE_BOOL: return to.SetBool(&message, field, value % 2);
    default: return to.SetString(&message, field, std::string(value % 100, char(value)));
  }
}

template <typename Message>
void DamageMessage(Dice dice, StateFile& file) {
  Message message;
  if (!message.ParseFromString(BytesOf(file))) return;
  DamageField(dice, message);
  file = message.SerializeAsString();
}

void Damage(Tape& tape, Pool& pool, StateFiles& files) {
  const uint8_t choice = tape.Byte();
  if (choice / 32 == 1)
    return DamageMessage<saved::Cluster>(Dice(tape.Number(2)), files["cluster.state"]);
  if (choice / 32 == 2)
    return DamageMessage<saved::Network>(Dice(tape.Number(2)), files["m1/network"]);
  if (choice / 32 == 3) return DamageMessage<saved::Agent>(Dice(tape.Number(2)), files["m0/agent"]);
  const auto file = choice >= 128 && files.contains("m1/registers")
                        ? files.find("m1/registers")
                        : std::next(files.begin(), choice % files.size());
  auto* tree = std::get_if<PageTree>(&file->second);
  if (tree == nullptr) return DamageBytes(tape, std::get<std::string>(file->second));
  switch (const uint8_t how = tape.Byte(); how % 8) {
    case 0: files.erase(file); return;
    case 1: file->second = std::string(tape.Piece()); return;
    case 2: *tree = PageTree(pool, uint64_t{1} << how / 8); return;
    case 3: return tree->Grow(tree->page_count() + how / 8);
    default:
      const std::string_view bytes = tape.Take(how / 8);
      tree->Write(tape.Number(2) * 4 % (tree->size_bytes() - bytes.size()), AsBytes(bytes));
  }
}

// Every clock must agree, which damage would never bring about.
void MoveClock(Cut& cut, uint64_t instant_ns) {
  cut.instant = GuestTimeFromNs(instant_ns);
  for (Cut::Member& member : cut.members) member.machine.riscv().hart.now_cycles = instant_ns;
}

// The way that they take into a host.
StateFiles Imported(const StateFiles& files, BlobStore& store, Pager& pager) {
  const TemporaryFolder folder;
  const absl::Status written = WriteStateFiles(files, folder.path());
  Require(written.ok(), "cannot write the files: {}", written.ToString());
  const Hash checkpoint = ImportFolder(store, folder.path()).value();
  Require(checkpoint == Digest(files), "an import changed the files");
  return pager.Open(checkpoint).value();
}

void Step(Cluster& cluster) {
  constexpr GuestDuration kStep = std::chrono::nanoseconds(1500);
  for (const int member : cluster.BeginStep(cluster.now() + kStep, kStep)) {
    cluster.RunMember(member);
  }
  cluster.EndWindow();
  cluster.TakeOutputs();
}

void Run(const Cut& cut, uint8_t manner) {
  const auto cache = CodeCache::Create({.capacity_bytes = 0, .eager = manner % 2 == 1});
  std::array clusters = {Cluster(cut), Cluster(cut, cache.get())};
  for (int step = 0; step < 4; ++step) {
    for (Cluster& cluster : clusters) Step(cluster);
    Require(clusters[0].Fingerprint() == clusters[1].Fingerprint(), "the translator differs");
    if (!clusters[0].at_rest() || manner / 2 % 8 != step) continue;
    Input reset;
    reset.set_machine(cut.members.size() - 1);
    reset.mutable_reset();
    for (Cluster& cluster : clusters) cluster.Apply(reset).IgnoreError();
  }
  if (!clusters[0].at_rest()) return;
  const StateFiles files = ToStateFiles(clusters[0].TakeCut().value());
  Require(Diff(files, ToStateFiles(clusters[1].TakeCut().value())).empty(), "the cuts differ");
  const absl::StatusOr<Cut> again = CutFromStateFiles(files);
  Require(again.ok(), "a cut does not load: {}", again.status().ToString());
  Require(Diff(files, ToStateFiles(*again)).empty(), "a cut loads as another");
}

}  // namespace

void Fuzz(std::string_view input) {
  static Pool& pool = *new Pool;
  const google::protobuf::LogSilencer quiet;
  BlobsInMemory store;
  Pager pager(pool, store);
  Tape tape(input);
  const uint8_t manner = tape.Byte();
  Cut sample = SampleCut(pool, tape.Byte());
  if (manner / 16 == 1) MoveClock(sample, ToNs(kEndOfTime) - tape.Number(2));
  if (manner / 16 == 2) MoveClock(sample, Dice(tape.Number(2)).Edgy());

  StateFiles files = ToStateFiles(sample);
  while (!tape.empty()) Damage(tape, pool, files);
  if (manner / 16 == 3) files = Imported(files, store, pager);
  if (const absl::StatusOr<Cut> cut = CutFromStateFiles(files); cut.ok()) Run(*cut, manner);
}

}  // namespace coppice
