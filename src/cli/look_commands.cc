// Looking at clusters, without changing their future.

#include <thread>

#include "base/size.h"
#include "cli/command_line.h"
#include "cli/folder_chunks.h"
#include "cli/group_calls.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

struct Inspect {
  void Declare(CLI::App& app) { app.add_option("CLUSTER", cluster)->required(); }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::InspectRequest request;
    request.set_with_weights(true);
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    ASSIGN_OR_RETURN(const v1::InspectReply reply, client.Call(&Stub::Inspect, request));
    const v1::Cluster& found = reply.cluster();
    const v1::Activity& activity = reply.activity();
    const v1::Account& account = activity.account();
    Table rows = {
        {"cluster", found.id()},
        {"parent", found.parent_id()},
        {"generation", std::to_string(found.generation())},
        {"environment", found.environment()},
        {"arch", found.arch()},
        {"machine version", std::to_string(found.machine_version())},
        {"host", found.host()},
        {"state", DescribeState(found)},
        {"labels", DescribeLabels(found)},
        {"stalled", activity.stalled()},
        {"pace", activity.idle() ? "stopped until it is next used"
                                 : fmt::format("{:.2f} of the wall clock's", activity.pace())},
        {"cpu", fmt::format("{:.2f} cores, {:.2f} between commands, {:.1f} s in all",
                            account.cores(), account.background_cores(), account.cpu_seconds())},
        {"memory", fmt::format("{} of its own, of {} touched", FormatSize(activity.private_bytes()),
                               FormatSize(activity.touched_bytes()))},
        {"allocated",
         fmt::format("{} in RAM, of which {} is compressed, and {} spilled",
                     FormatSize(account.resident_bytes()), FormatSize(account.compressed_bytes()),
                     FormatSize(account.spilled_bytes()))},
        {"disk",
         fmt::format("about {} held, {} written in all, {} a second lately",
                     FormatSize(account.disk_bytes()), FormatSize(account.disk_written_bytes()),
                     FormatSize(static_cast<uint64_t>(account.disk_bytes_per_second())))},
        {"between hosts",
         fmt::format("{} fetched, and {} sent", FormatSize(account.peer_fetched_bytes()),
                     FormatSize(account.peer_sent_bytes()))},
        {"network",
         fmt::format("{} from clients, and {} to them", FormatSize(account.received_bytes()),
                     FormatSize(account.sent_bytes()))},
        {"inputs", std::to_string(reply.moment().input_count())},
    };
    std::erase_if(rows, [](const auto& row) { return row[1].empty(); });
    for (const auto& machine : reply.machines()) {
      rows.push_back({machine.name(),
                      fmt::format("{}, at {:.6f} s", machine.state(), machine.clock_ns() / 1e9)});
    }
    invocation.Report(ToJson(reply), Align(rows));
    return absl::OkStatus();
  }

  std::string cluster;
};

struct Logs {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine, "[default: the first]");
    app.add_flag("-f,--follow", follow, "Keep printing what comes");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::ConsoleRequest request;
    ASSIGN_OR_RETURN(*request.mutable_target(), client.Target(cluster, machine));
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
      ASSIGN_OR_RETURN(const v1::ConsoleReply reply, client.Call(&Stub::Console, request));
      if (request.offset() != 0 && reply.offset() > request.offset()) {
        Progress(fmt::format("coppice: {} bytes went by too fast to show.",
                             reply.offset() - request.offset()));
      }
      if (!follow || !reply.data().empty()) invocation.Report(ToJson(reply), reply.data());
      RETURN_IF_ERROR(CheckOutput());
      if (!follow) return absl::OkStatus();
      request.set_offset(reply.offset() + reply.data().size());
    }
  }

  std::string cluster;
  std::string machine;
  bool follow = false;
};

struct Digest {
  void Declare(CLI::App& app) { app.add_option("CLUSTER", clusters)->required(); }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::DigestRequest request;
    RETURN_IF_ERROR(client.Resolve(clusters, request.mutable_clusters()));
    ASSIGN_OR_RETURN(const v1::DigestReply reply, DigestGroup(client, request));
    Json report = Json::object();
    std::string text;
    for (int i = 0; i < reply.digests_size(); ++i) {
      report[request.clusters(i)] = reply.digests(i);
      text += reply.digests(i) + (clusters.size() > 1 ? "  " + request.clusters(i) : "") + "\n";
    }
    invocation.Report(report, text);
    return absl::OkStatus();
  }

  std::vector<std::string> clusters;
};

struct Export {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("FOLDER", folder, "New or empty")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client unstoppable, invocation.Connect());
    const Interruption interruption;  // So that the draft is removed.
    const Client client = unstoppable.Until(interruption.token());
    v1::ExportRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    std::optional<FolderWriter> writer;
    RETURN_IF_ERROR(writer.emplace(folder).Begin());
    uint64_t bytes = 0;
    uint64_t last_bytes = 0;
    const auto take = [&](v1::FileChunk& chunk) {
      v1::FileChunk& last = *request.mutable_resume_at();
      // It has begun again at another instant, so nothing of the first may stay.
      if (!last.checkpoint().empty() && chunk.checkpoint() != last.checkpoint()) {
        RETURN_IF_ERROR(writer.emplace(folder).Begin());
        last.Clear();
        bytes = 0;
      }
      const bool large_file = chunk.file_bytes() > chunk.data().size();
      if (chunk.path() != last.path() && large_file && isatty(STDERR_FILENO)) {
        Progress("Writing " + chunk.path());
      }
      RETURN_IF_ERROR(writer->Write(chunk));
      bytes += last_bytes = chunk.data().size();
      chunk.clear_data();
      last = chunk;
      return absl::OkStatus();
    };
    absl::Status written;
    const absl::Status received = client.Retry(
        [&](Stub& stub, grpc::ClientContext& context) {
          bytes -= std::exchange(last_bytes, 0);  // That chunk comes again.
          const auto stream = stub.Export(&context, request);
          for (v1::FileChunk chunk; written.ok() && stream->Read(&chunk);) written = take(chunk);
          if (!written.ok()) context.TryCancel();
          const grpc::Status status = stream->Finish();
          return written.ok() ? status : grpc::Status::OK;
        },
        {request.cluster()});
    RETURN_IF_ERROR(written);
    RETURN_IF_ERROR(received);
    RETURN_IF_ERROR(writer->Finish());
    invocation.Report({{"folder", folder}, {"bytes", bytes}},
                      fmt::format("Wrote {} to {}.\n", FormatSize(bytes), folder));
    return absl::OkStatus();
  }

  std::string cluster;
  std::string folder;
};

}  // namespace

void AddLookCommands(CommandLine& line) {
  line.Heading("Looking at clusters");
  line.Add<Inspect>("inspect", "Show a cluster's clocks, pace and costs");
  line.Add<Logs>("logs", "Print a machine's serial console");
  line.Add<Digest>("digest", "Hash clusters' whole state");
  line.Add<Export>("export", "Write a cluster's whole state as plain files");
}

}  // namespace coppice::cli
