// A few requests of any kind to a running host, some of them at once and some abandoned. It may
// refuse them, but it must not die, blame itself, or be left unable to serve.

#include <future>

#include "fuzz/api/forger.h"
#include "fuzz/api/fuzzed_host.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using google::protobuf::Descriptor;
using google::protobuf::Message;
using google::protobuf::MethodDescriptor;

constexpr int kMaxCalls = 8;

std::unique_ptr<Message> New(const Descriptor* type) {
  return std::unique_ptr<Message>(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
}

using Replies = std::vector<std::unique_ptr<Message>>;

Replies Call(const MethodDescriptor* method, const std::vector<std::string>& messages,
             const std::atomic<bool>* abandon) {
  std::vector<std::string> replies;
  const grpc::Status status =
      FuzzedHost::Get().Call(fmt::format("/{}/{}", method->service()->full_name(), method->name()),
                             messages, replies, *abandon);
  const bool parses = std::ranges::all_of(messages, [&](const std::string& message) {
    return New(method->input_type())->ParseFromString(message);
  });
  const grpc::StatusCode code = status.error_code();
  Require(!parses || (code != grpc::INTERNAL && code != grpc::UNKNOWN && code != grpc::DATA_LOSS),
          "{} failed with code {}: {:.300}", method->name(), int{code}, status.error_message());

  Replies parsed;
  for (const std::string& reply : replies) {
    Require(parsed.emplace_back(New(method->output_type()))->ParseFromString(reply),
            "no client could read the reply to {}", method->name());
  }
  return parsed;
}

}  // namespace

void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer quiet;
  const auto& service = *google::protobuf::DescriptorPool::generated_pool()->FindServiceByName(
      v1::Coppice::service_full_name());
  FuzzedHost& host = FuzzedHost::Get();
  Tape tape(input);
  Forger forger(tape, host.Fork(2), host.task_id());

  std::atomic<bool> abandon = false;
  std::vector<std::future<Replies>> under_way;
  for (int count = 0; count < kMaxCalls && !tape.empty(); ++count) {
    const uint8_t how = tape.Byte();
    const MethodDescriptor* method = service.method(how % 64 % service.method_count());
    std::vector<std::string> messages(method->client_streaming() ? 1 + tape.Byte() % 3 : 1);
    for (std::string& bytes : messages) {
      const std::unique_ptr<Message> request = New(method->input_type());
      forger.Fill(*request);
      bytes = request->SerializeAsString();
    }
    auto call = std::async(std::launch::async, Call, method, messages, &abandon);
    if (how < 192 && call.wait_for(100ms) == std::future_status::ready) {
      for (const std::unique_ptr<Message>& reply : call.get()) forger.Learn(*reply);
    } else {
      under_way.push_back(std::move(call));
    }
  }
  if (!under_way.empty()) under_way.back().wait_for(20ms);
  abandon = true;
  under_way.clear();
  host.PruneAll();
  host.RequireFirstEngine();
  FuzzedHost::EndFirstAtExit();
}

}  // namespace coppice
