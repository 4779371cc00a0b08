// Every machine version behaves as it did when it was released. docs/machine-versions.md says what
// to do if this fails.

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "cluster/input_versions.h"
#include "machine_versions/workloads.h"

namespace coppice::pins {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using testing::HasSubstr;

std::string PinsOf(MachineVersion version) {
  return ReadFile(fmt::format(COPPICE_PINS_DIR "/version-{}.txt", version)).value_or("none");
}

class PinnedTest : public testing::TestWithParam<MachineVersion> {};

TEST_P(PinnedTest, TheInterpreterGivesThePinnedDigests) {
  EXPECT_EQ(ToText(RunWorkloads({GetParam()})), PinsOf(GetParam()));
}

TEST_P(PinnedTest, TheTranslatorGivesThePinnedDigests) {
  const std::unique_ptr<CodeCache> code_cache = CodeCache::Create({.eager = true});
  EXPECT_EQ(ToText(RunWorkloads({GetParam(), code_cache.get()})), PinsOf(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, PinnedTest,
                         testing::Range(kOldestMachineVersion, kNewestMachineVersion + 1),
                         testing::PrintToStringParamName());

class VersionTest : public testing::Test {
 protected:
  Cut PowerOnTwo(MachineVersion version) {
    ClusterConfig config;
    config.set_machine_version(version);
    for (const char* name : {"a", "b"}) {
      config.add_members()->set_name(name);
      config.mutable_members()->rbegin()->set_memory_bytes(64_MiB);
    }
    return PowerOn(FrozenImage(pool_, "erratic_guest.bin"), config).value();
  }

  Pool pool_;
};

TEST_F(VersionTest, ItOutlastsAPowerCycleAndASave) {
  for (MachineVersion version : {kOldestMachineVersion, kNewestMachineVersion}) {
    Cluster cluster(PowerOnTwo(version));
    Input reset;
    reset.mutable_reset();
    ASSERT_TRUE(cluster.Apply(reset).ok());
    EXPECT_EQ(CutFromStateFiles(ToStateFiles(cluster.TakeCut().value()))->version(), version);
  }
}

TEST_F(VersionTest, ALaterVersionIsRefusedByName) {
  StateFiles files = ToStateFiles(PowerOnTwo(kNewestMachineVersion));
  std::string& registers = std::get<std::string>(files.at("a/registers"));
  ++registers[0];
  registers += "state that this build does not know";
  EXPECT_THAT(std::string(CutFromStateFiles(files).status().message()),
              HasSubstr(fmt::format("needs machine version {}", kNewestMachineVersion + 1)));
}

TEST_F(VersionTest, MembersCannotMixVersions) {
  StateFiles files = ToStateFiles(PowerOnTwo(kNewestMachineVersion));
  files["b/registers"] = ToStateFiles(PowerOnTwo(kOldestMachineVersion)).at("b/registers");
  EXPECT_THAT(std::string(CutFromStateFiles(files).status().message()), HasSubstr("version"));
}

// Each of Input's messages in version 2, with the highest field number that it had.
const std::map<std::string, int> kVersion2Fields = {
    {"Input", 14},    {"TerminalSize", 2}, {"Start", 10}, {"Run", 4},   {"ReadFile", 1},
    {"WriteFile", 2}, {"Connect", 2},      {"Write", 3},  {"Grant", 2}, {"Signal", 2},
    {"Resize", 2},    {"Cancel", 1},       {"Reseed", 1}, {"Reset", 0}, {"Crash", 0},
    {"Mark", 1},      {"SetLinks", 5}};

void SetToSomething(Message& message, const FieldDescriptor* field) {
  const bool is_text = field->cpp_type() == FieldDescriptor::CPPTYPE_STRING;
  const char* value = field->message_type() != nullptr ? "{}" : is_text ? "'1'" : "1";
  ASSERT_TRUE(
      google::protobuf::TextFormat::MergeFromString(field->name() + ": " + value, &message));
}

// Sets each field of `part`, which is within `input`, in turn.
void ExpectLaterFieldsRefused(Input& input, Message& part) {
  const google::protobuf::Descriptor& type = *part.GetDescriptor();
  for (int i = 0; i < type.field_count(); ++i) {
    const FieldDescriptor* field = type.field(i);
    SetToSomething(part, field);
    const bool is_later = field->number() > kVersion2Fields.at(type.name());
    EXPECT_EQ(FirstVersionWith(input) > 2, is_later) << field->full_name();
    if (!is_later && field->message_type() != nullptr) {
      ExpectLaterFieldsRefused(input, *part.GetReflection()->MutableMessage(&part, field));
    }
    part.Clear();
  }
}

// A host that has only version 2 would replay such an input without the field.
TEST(InputVersionTest, EveryFieldAddedSinceVersion2NeedsALaterVersion) {
  Input input;
  ExpectLaterFieldsRefused(input, input);
}

}  // namespace
}  // namespace coppice::pins
