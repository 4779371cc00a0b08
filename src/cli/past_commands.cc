// How a cluster came to be as it is: its inputs, its traffic, and where it parted from another.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <climits>
#include <optional>

#include "base/size.h"
#include "cli/command_line.h"
#include "cli/local_files.h"
#include "cli/remote_task.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

std::string OneLine(const std::string& text) {
  return Printable(absl::StrReplaceAll(text, {{"\n", "\\n"}, {"\r", "\\r"}, {"\x1b", "\\e"}}));
}

std::string At(const v1::Moment& moment) { return FormatInstant(moment.instant_ns()); }

struct History {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("-n,--last", last, "Only this many of the latest")
        ->check(CLI::Range(0, INT_MAX));
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::HistoryRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    ASSIGN_OR_RETURN(v1::HistoryReply all, client.Call(&Stub::History, request));
    while (all.more() && all.inputs_size() < last) {
      request.set_before(all.inputs(0).moment().input_count());
      ASSIGN_OR_RETURN(v1::HistoryReply earlier, client.Call(&Stub::History, request));
      earlier.mutable_inputs()->MergeFrom(all.inputs());
      *earlier.mutable_now() = all.now();
      all = std::move(earlier);
    }
    all.mutable_inputs()->DeleteSubrange(
        0, all.inputs_size() - std::clamp(last, 0, all.inputs_size()));

    Table rows = {{"TIME", "CLUSTER", "MACHINE", "INPUT", ""}};
    for (const v1::RecordedInput& input : all.inputs()) {
      rows.push_back({At(input.moment()), input.cluster(), input.machine(), input.kind(),
                      OneLine(input.detail())});
    }
    std::string text = all.inputs().empty() ? "" : Align(rows);
    if (all.forgotten() > 0) {
      text.insert(0, fmt::format("({} no longer kept)\n", Count(all.forgotten(), "earlier input")));
    }
    text += fmt::format("`fork --at` and `capture` reach from {} s to {} s, which is now.\n",
                        At(all.earliest()), At(all.now()));
    invocation.Report(ToJson(all.inputs()), text);
    return absl::OkStatus();
  }

  std::string cluster;
  int last = INT_MAX;
};

struct Capture {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("FILE", file, "A pcap file to write, or - for standard output")->required();
    app.add_option("-m,--machine", machine,
                   "Only what it sent and received [default: every frame, as it was sent]");
    AddDuration(app, "--last", last, "Only this much guest time before the end")
        ->excludes(AddDuration(app, "--from", from, "In guest time [default: all that is kept]"));
    AddDuration(app, "--to", to, "In guest time [default: now]");
  }

  absl::Status Run(Invocation& invocation) const {
    const bool piped = file == "-";
    const bool in_place = piped || IsStream(file);
    std::optional<Interruption> interruption;  // So that a draft is removed.
    ASSIGN_OR_RETURN(Client client, invocation.Connect());
    if (!in_place) client = client.Until(interruption.emplace().token());
    v1::CaptureRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    request.set_machine(machine);
    if (from.count() >= 0) request.set_from_ns(from.count());
    if (last.count() >= 0) request.set_last_ns(last.count());
    if (to.count() >= 0) request.set_to_ns(to.count());

    std::optional<OutputFile> pcap;
    absl::Status written;
    v1::CaptureChunk total;
    const absl::Status received = client.Retry(
        [&](Stub& stub, grpc::ClientContext& context) {
          if (in_place && pcap) return grpc::Status(grpc::ABORTED, "the capture broke off");
          pcap.reset();
          const auto stream = stub.Capture(&context, request);
          for (v1::CaptureChunk chunk; written.ok() && stream->Read(&chunk);) {
            if (!pcap) {
              written = pcap.emplace(piped ? "/dev/stdout" : file).Begin(0666, in_place);
              total.Clear();
              total.set_from_ns(chunk.from_ns());
            }
            if (written.ok()) written = WriteAll(pcap->fd(), chunk.pcap());
            total.set_frames(total.frames() + chunk.frames());
            total.set_to_ns(chunk.to_ns());
          }
          if (!written.ok()) context.TryCancel();
          const grpc::Status status = stream->Finish();
          return written.ok() ? status : grpc::Status::OK;
        },
        {request.cluster()});
    RETURN_IF_ERROR(received);
    if (written.ok() && pcap) written = pcap->Finish();
    if (!written.ok()) {
      return absl::InvalidArgumentError(fmt::format(
          "cannot write {}. Is its folder there, writable, and with room to spare?", file));
    }
    if (piped) return absl::OkStatus();
    invocation.Report(
        {{"file", file},
         {"frames", total.frames()},
         {"from_ns", total.from_ns()},
         {"to_ns", total.to_ns()}},
        fmt::format("Wrote {}, from {} s to {} s, to {}.\n", Count(total.frames(), "frame"),
                    FormatInstant(total.from_ns()), FormatInstant(total.to_ns()), file));
    return absl::OkStatus();
  }

  std::string cluster;
  std::string file;
  std::string machine;
  std::chrono::nanoseconds from{-1};
  std::chrono::nanoseconds last{-1};
  std::chrono::nanoseconds to{-1};
};

std::string DescribeParts(const v1::DiffReply& reply) {
  struct Parts {
    std::string memory = "same";
    std::string disk = "same";
    std::vector<std::string> others;
  };
  std::map<std::string, Parts> machines;
  bool switch_differs = false;
  for (const v1::DiffReply::File& file : reply.files()) {
    const fs::path path = file.path();
    if (!path.has_parent_path()) {
      switch_differs = true;
    } else if (Parts& parts = machines[path.parent_path()]; path.filename() == "memory") {
      parts.memory = FormatSize(file.differing_bytes());
    } else if (path.filename() == "disk") {
      parts.disk = FormatSize(file.differing_bytes());
    } else {
      parts.others.push_back(path.filename());
    }
  }
  Table rows = {{"DIFFERS IN", "MEMORY", "DISK", "ALSO"}};
  for (const auto& [name, parts] : machines) {
    rows.push_back({name, parts.memory, parts.disk, fmt::to_string(fmt::join(parts.others, ", "))});
  }
  if (switch_differs) rows.push_back({"the switch", "", "", "its clock, counts or faults"});
  return Align(rows);
}

std::string DescribeParting(const v1::DiffRequest& request, const v1::DiffReply& reply) {
  std::string text = "They have no history in common.\n";
  if (reply.has_parted()) {
    text = fmt::format("They were the same {} {} s.\n",
                       reply.ancestor().empty() ? "when they began, at"
                                                : "cluster, " + reply.ancestor() + ", until",
                       At(reply.parted()));
  }
  Table rows;
  for (const auto& [id, side] :
       {std::pair(request.cluster(), reply.cluster()), std::pair(request.other(), reply.other())}) {
    text += fmt::format("{} is at {} s{}.\n", id, At(side.now()),
                        reply.has_parted() ? ", " + Count(side.own_inputs(), "input") + " on" : "");
    if (!side.has_unlike()) continue;
    const v1::RecordedInput& input = side.unlike();
    rows.push_back(
        {"  " + id, At(input.moment()), input.machine(), input.kind(), OneLine(input.detail())});
  }
  if (!rows.empty()) return text + "The first inputs that they do not share:\n" + Align(rows);
  const bool only_time = reply.has_parted() && reply.caveats().empty() &&
                         reply.cluster().now().instant_ns() != reply.other().now().instant_ns();
  return only_time ? text + "They had the same inputs, but one has run for longer.\n" : text;
}

// Its exit codes are those of diff(1).
struct Diff {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("OTHER", other)->required();
    app.add_flag("-f,--files", files, "Also name the guests' files that differ. Takes seconds");
  }

  absl::Status Run(Invocation& invocation) const {
    invocation.error_exit_code = 2;
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::DiffRequest request;
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    ASSIGN_OR_RETURN(*request.mutable_other(), client.Resolve(other));
    request.set_with_guest_files(files);
    ASSIGN_OR_RETURN(const v1::DiffReply reply, client.Call(&Stub::Diff, request));

    Json report = ToJson(reply.files());
    std::string text = DescribeParts(reply) + "\n" + DescribeParting(request, reply);
    Table rows;
    for (const v1::DiffReply::GuestFile& file : reply.guest_files()) {
      report.push_back(ToJson(file));
      rows.push_back({file.change(), file.machine() + ":" + OneLine(file.path())});
    }
    if (files) text += "\n" + (rows.empty() ? "No file was found to differ.\n" : Align(rows));
    for (const std::string& caveat : reply.caveats()) Progress("Note: " + OneLine(caveat) + ".");
    invocation.Report(report, reply.files().empty() ? "Identical.\n" : text);
    invocation.exit_code = reply.files().empty() ? 0 : 1;
    return absl::OkStatus();
  }

  std::string cluster;
  std::string other;
  bool files = false;
};

}  // namespace

void AddPastCommands(CommandLine& line) {
  line.Heading("Understanding a rollout");
  line.Add<History>("history", "List the inputs that led to a cluster");
  line.Add<Diff>("diff", "Show where two clusters differ, and where their histories part");
  line.Add<Capture>("capture", "Write a cluster's past network traffic as a pcap file");
}

}  // namespace coppice::cli
