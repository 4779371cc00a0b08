#include "fuzz/api/forger.h"

#include <bit>

#include "coppice/v1/coppice.pb.h"
#include "machine/tests/dice.h"
#include "tree/tree_store.h"

namespace coppice {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

bool IsOneOf(const FieldDescriptor& field, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, field.name()) != 0;
}

// A request without these is refused at once.
bool IsUsuallySet(const FieldDescriptor& field) {
  return IsOneOf(field, {"cluster", "clusters", "other", "target", "targets", "task", "task_id",
                         "argv", "count", "fault", "machine", "names", "sides", "path", "data",
                         "file_bytes", "duration_ns"});
}

}  // namespace

Forger::Forger(Tape& tape, std::vector<std::string> clusters, uint64_t task_id)
    : tape_(tape), clusters_(std::move(clusters)), task_id_(task_id), salt_(tree::NewClusterId()) {}

void Forger::Fill(Message& message) {
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  const int chosen = type.real_oneof_decl_count() > 0 ? tape_.Byte() : 0;
  for (int i = 0; i < type.field_count(); ++i) {
    const Field& field = *type.field(i);
    const auto* among = field.real_containing_oneof();
    if (among != nullptr && chosen % (among->field_count() + 1) != field.index_in_oneof()) continue;
    const uint8_t byte = tape_.Byte();
    if (among == nullptr && (IsUsuallySet(field) ? byte == 255 : byte < 128)) continue;
    Add(message, field, byte % 32);
    for (int more = field.is_repeated() ? byte / 32 % 4 : 0; more > 0; --more) {
      Add(message, field, tape_.Byte() % 32);
    }
  }
}

void Forger::Add(Message& message, const Field& field, uint8_t choice) {
  const google::protobuf::Reflection& to = *message.GetReflection();
  const auto put = [&](auto set, auto add, auto value) {
    (to.*(field.is_repeated() ? add : set))(&message, &field, std::move(value));
  };
  using R = google::protobuf::Reflection;
  switch (field.cpp_type()) {
    case Field::CPPTYPE_MESSAGE:
      return Fill(field.is_repeated() ? *to.AddMessage(&message, &field)
                                      : *to.MutableMessage(&message, &field));
    case Field::CPPTYPE_STRING: return put(&R::SetString, &R::AddString, Text(field, choice));
    case Field::CPPTYPE_BOOL: return put(&R::SetBool, &R::AddBool, choice % 4 != 3);
    case Field::CPPTYPE_ENUM: return put(&R::SetEnumValue, &R::AddEnumValue, choice % 4);
    case Field::CPPTYPE_INT64:
      return put(&R::SetInt64, &R::AddInt64, static_cast<int64_t>(Number(field, choice)));
    case Field::CPPTYPE_UINT32: return put(&R::SetUInt32, &R::AddUInt32, Number(field, choice));
    case Field::CPPTYPE_UINT64: return put(&R::SetUInt64, &R::AddUInt64, Number(field, choice));
    case Field::CPPTYPE_DOUBLE:
      return put(&R::SetDouble, &R::AddDouble,
                 choice < 20 ? choice / 16.0 : std::bit_cast<double>(Number(field, choice)));
    default: Require(false, "the forger cannot make a {}", field.type_name());
  }
}

std::string Forger::Text(const Field& field, uint8_t choice) {
  const auto pick = [&](std::initializer_list<const char*> texts) {
    return texts.begin()[choice % texts.size()];
  };
  if (choice == 31) return "";
  if (choice == 30) return tape_.Run(2048);
  if (choice >= 26) return std::string(tape_.Take(tape_.Byte() % 32));
  if (IsOneOf(field, {"cluster", "clusters", "other"})) return clusters_[choice % clusters_.size()];
  if (IsOneOf(field, {"request_id"})) return salt_ + pick({"a", "b", "c"});
  if (IsOneOf(field, {"host", "hosts"})) return pick({"h", "g"});
  if (IsOneOf(field, {"machine", "names", "sources", "targets", "crash", "reboot"})) {
    return pick({"m0", "m1"});
  }
  if (IsOneOf(field, {"argv"})) {
    return pick({"print 1", "sleep 300", "spin 50", "print 30", "fill 1", "sleep 99999999999"});
  }
  return pick({"environment.toml", "machines = 2", "/", "/api/tree", "/metrics", "/app.js",
               "cluster.state", "m0/memory", "../x", "minimal", "a=b", "%zz?a=&"});
}

uint64_t Forger::Number(const Field& field, uint8_t choice) {
  if (choice < 16 && field.name() == "task_id") return task_id_;
  if (choice >= 8 && choice < 24 && field.name().ends_with("_offset")) return (choice - 8) * 8'000;
  if (choice < 24) return field.name().ends_with("_ns") ? (choice + 1) * 70'000 : choice % 4 + 1;
  if (choice == 24) return 0;
  const uint64_t value = Dice(tape_.Number(2)).Edgy();
  // A host does what it is asked here, at a cost in proportion.
  if (field.name() == "count") return value % 2 ? value % 16 : value | 1 << 20;
  return value;
}

void Forger::Learn(const Message& reply) {
  if (reply.GetDescriptor() != v1::ForkReply::descriptor()) return;
  for (const v1::Cluster& cluster : static_cast<const v1::ForkReply&>(reply).clusters()) {
    clusters_.push_back(cluster.id());
  }
}

}  // namespace coppice
