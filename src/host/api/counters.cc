#include "host/api/counters.h"

namespace coppice::api {

void AddCounters(const google::protobuf::Message& message, Counters& counters) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->type() == FieldDescriptor::TYPE_UINT64) {
      counters[field->name()] = reflection.GetUInt64(message, field);
    } else if (field->type() == FieldDescriptor::TYPE_UINT32) {
      counters[field->name()] = reflection.GetUInt32(message, field);
    }
  }
}

}  // namespace coppice::api
