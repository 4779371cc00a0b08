// Manifests and charts become additions to the `kubernetes` environment.

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "base/file.h"
#include "convert/manifests.h"
#include "convert/project.h"
#include "environment/environment_file.h"
#include "environment/image_name.h"

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;

constexpr char kRenderedFile[] = "environment.rendered.yaml";

constexpr char kKubernetesTop[] =
    R"(# Your workloads on the bundled Kubernetes. `kubectl` and `helm` work on m0.

base = "kubernetes"
)";

constexpr char kRemoveExamples[] =
    R"(kubectl delete deployments,statefulsets,pods --all --now --namespace shop
kubectl delete deployment/web service/web namespace/shop
kubectl delete persistentvolume/shop-db
)";

constexpr char kCopyClass[] =
    R"(kubectl get {} -o json | jq --arg name {} '.metadata = {{$name}}' | kubectl apply -f -
)";

// With `--namespace`, kubectl would refuse the objects that name another.
constexpr char kUseNamespace[] = R"(cp /root/.kube/config /run/install.kubeconfig
export KUBECONFIG=/run/install.kubeconfig
kubectl config set-context --current --namespace {}
)";

// A plain `apply` keeps a copy of an object in an annotation, which may have only 256 KiB, and it
// needs a name. The first attempt fails if an object comes before its namespace, or its kind's
// definition. Jobs are sent only once, since one may have run and been deleted by the second.
constexpr char kApply[] = R"sh(send() {
  jq -c "if .kind == \"List\" then .items[] else . end | select($1)" /run/objects.json >/run/chosen.json &&
    if test -s /run/chosen.json; then kubectl $2 -f /run/chosen.json; fi
}
apply() {
  failed=0
  kubectl create --dry-run=client --validate=false -o json --recursive -f /root/manifests >/run/objects.json || failed=1
  send "$1 and .metadata.name and (tojson | utf8bytelength > 100000)" 'apply --server-side' || failed=1
  send "$1 and .metadata.name and (tojson | utf8bytelength <= 100000)" apply || failed=1
  return $failed
}
apply '.kind != "Job"' || { sleep 5; apply '.kind != "Job"'; }
apply '.kind == "Job"'
send '.metadata.name | not' create
)sh";

// Kubernetes may delete a Job the moment that it fails, so only a watch is sure to see how it
// ended.
constexpr char kWatchJobs[] =
    R"sh(version=$(kubectl get --raw /apis/batch/v1/jobs | jq -er .metadata.resourceVersion)
systemd-run --unit watch-jobs --setenv HOME=/root --property StandardOutput=truncate:/run/jobs.json \
  kubectl get --raw "/apis/batch/v1/jobs?watch=1&resourceVersion=$version&timeoutSeconds=999999"
)sh";

// Kubernetes leaves out a count that is 0. The list is newer than what the watch has of a Job in
// it.
constexpr char kWorkloadsReady[] =
    R"sh(kinds=deployments,replicasets,replicationcontrollers,statefulsets,daemonsets,jobs,pods
objects=$(kubectl get $kinds --all-namespaces -o json)
waiting=$(printf %s "$objects" | jq -r --slurpfile watched /run/jobs.json '
  def is($state): any(.status.conditions[]?; .type == $state and .status == "True");
  INDEX(($watched[] | .object + {deleted: (.type == "DELETED")}), .items[];
        [.kind, .metadata.namespace, .metadata.name])[] |
  select(
    if .kind == "Job" then .spec.suspend or .metadata.ownerReferences or is("Complete") or
      (.deleted and (is("Failed") | not))
    elif .kind == "Pod" then .metadata.ownerReferences[0].kind == "Job" or .status.phase == "Succeeded" or is("Ready")
    elif .status.observedGeneration != .metadata.generation then false
    elif .kind == "DaemonSet" then .status.numberReady >= .status.desiredNumberScheduled
    else (.status.readyReplicas // 0) >= .spec.replicas end | not
  ) | .kind + " " + .metadata.name + if is("Failed") then " has failed" else " is not ready" end')
test -n "$waiting" || { systemctl stop 'watch-jobs*'; exit 0; }
sleep 2
kubectl events --all-namespaces --types Warning | tail -n 20
echo "$waiting"
false
)sh";

void AddImages(const std::set<std::string>& images, Draft& draft) {
  std::string tags;
  for (const std::string& image : images) {
    const std::string name = FullImageName(draft.AddPull(image));
    const size_t at = image.find('@');
    if (at == std::string::npos) continue;
    tags += fmt::format("ctr --namespace k8s.io images tag --force {} {}\n", ShellQuoted(name),
                        ShellQuoted(name.substr(0, name.rfind(':')) + image.substr(at)));
  }
  if (!tags.empty())
    draft.Add("setup").Set("name", "name images by their digests").Set("run", tags);
}

void AddWorkloads(const Project& project, ManifestSurvey& survey, const std::string& step,
                  std::string install, Draft& draft) {
  survey.Finish();
  if (const std::string& name = project.kubernetes_namespace; !name.empty()) {
    survey.namespaces.insert(name);
    install.insert(0, fmt::format(kUseNamespace, name));
  }
  AddImages(survey.images, draft);
  const auto add = [&](const char* list, const std::string& name, const std::string& script) {
    if (!script.empty()) draft.Add(list).Set("name", name).Set("on", "m0").Set("run", script);
  };
  add("setup", "remove the example workloads", kRemoveExamples);
  std::string expected;
  for (const std::string& name : survey.namespaces) {
    expected += fmt::format("kubectl get namespace {0} || kubectl create namespace {0}\n",
                            ShellQuoted(name));
  }
  for (const std::string& name : survey.storage_classes)
    expected += fmt::format(kCopyClass, "storageclass/standard", ShellQuoted(name));
  for (const std::string& name : survey.ingress_classes)
    expected += fmt::format(kCopyClass, "ingressclass/traefik", ShellQuoted(name));
  add("setup", "make the namespaces and classes that the workloads expect", expected);
  add("setup", "watch how Jobs end", kWatchJobs);
  add("setup", step, install);
  add("ready", "every workload is ready", kWorkloadsReady);
}

void CopyToM0(const Project& project, const fs::path& file, const std::string& to, Draft& draft) {
  const bool is_piped = project.piped.contains(file);
  if (is_piped) draft.AddFile(file.filename(), project.piped.at(file));
  const std::string source = is_piped ? file.filename().string() : draft.Relative(file);
  draft.Add("files").Set("pack", source).Set("to", to).Set("on", "m0");
}

std::vector<fs::path> ManifestFiles(const fs::path& path) {
  if (!fs::is_directory(path)) return {path};
  std::vector<fs::path> files;
  for (fs::recursive_directory_iterator next(path), end; next != end; ++next) {
    const fs::path ending = next->path().extension();
    if (next->path().filename().string().starts_with('.')) {
      next.disable_recursion_pending();
    } else if (next->is_regular_file() &&
               (ending == ".yaml" || ending == ".yml" || ending == ".json")) {
      files.push_back(next->path().lexically_normal());
    }
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace

absl::StatusOr<Draft> FromManifests(const Project& project, const fs::path& folder) {
  const fs::path& path = project.path;
  Draft draft(folder, kKubernetesTop);
  ManifestSurvey survey(draft);
  int total = 0;
  for (const fs::path& file : ManifestFiles(path)) {
    ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
    ASSIGN_OR_RETURN(const int count, survey.Read(text, file));
    total += count;
    if (count == 0) {
      draft.Note(file, "it has no Kubernetes object");
      continue;
    }
    const fs::path name = file == path ? file.filename().replace_extension(".yaml")
                                       : file.lexically_relative(path.lexically_normal());
    CopyToM0(project, file, "/root/manifests" / name, draft);
  }
  if (total == 0) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not an environment, a Compose project or a Helm chart, and has no "
                    "Kubernetes object.",
                    path.string()));
  }
  AddWorkloads(project, survey, "kubectl apply", kApply, draft);
  return draft;
}

absl::StatusOr<Draft> FromKustomization(const Project& project, const fs::path& folder,
                                        const images::Waiter& waiter) {
  const fs::path& path = project.path;
  ASSIGN_OR_RETURN(const std::string rendered,
                   images::AskTool({"kubectl", "kustomize", fs::absolute(path)}, waiter));
  Draft draft(folder, kKubernetesTop);
  ManifestSurvey survey(draft);
  RETURN_IF_ERROR(survey.Read(rendered, (folder / kRenderedFile).lexically_normal()).status());
  draft.Add("files")
      .Set("pack", draft.Relative(path))
      .Set("as", "kustomization")
      .Set("to", "/root/manifests/rendered.yaml")
      .Set("on", "m0");
  AddWorkloads(project, survey, "kubectl apply", kApply, draft);
  if (!draft.notes().empty()) draft.AddFile(kRenderedFile, rendered);  // For the notes' lines.
  return draft;
}

absl::StatusOr<Draft> FromChart(const Project& project, const fs::path& folder,
                                const images::Waiter& waiter) {
  const fs::path chart = fs::absolute(project.path);
  ASSIGN_OR_RETURN(const std::string description,
                   images::AskTool({"helm", "show", "chart", chart}, waiter));
  std::string release = absl::AsciiStrToLower(YAML::Load(description)["name"].as<std::string>());
  std::ranges::replace_if(release, std::not_fn(absl::ascii_isalnum), '-');

  Draft draft(folder, kKubernetesTop);
  const std::string in_guest = fs::is_directory(chart) ? "/root/chart" : "/root/chart.tgz";
  draft.Add("files")
      .Set("pack", draft.Relative(chart))
      .Set("as", "chart")
      .Set("to", in_guest)
      .Set("on", "m0");
  std::vector<std::string> render = {
      "helm",
      "template",
      release,
      chart,
      "--namespace=" +
          (project.kubernetes_namespace.empty() ? "default" : project.kubernetes_namespace),
      "--include-crds",
      "--skip-tests",
      "--kube-version=1.34.3",
      fmt::format("--api-versions={}", fmt::join(ServedKinds(), ","))};
  std::string install = fmt::format("helm install {} {}", release, in_guest);
  for (int number = 1; const fs::path& values : project.overrides) {
    const std::string copy = fmt::format("/root/values-{}.yaml", number++);
    CopyToM0(project, values, copy, draft);
    render.push_back("--values=" + values.string());
    install += " --values " + copy;
  }
  ASSIGN_OR_RETURN(const std::string rendered, images::AskTool(render, waiter));
  ManifestSurvey survey(draft);
  RETURN_IF_ERROR(survey.Read(rendered, (folder / kRenderedFile).lexically_normal()).status());
  AddWorkloads(project, survey, "helm install", install, draft);
  // The notes' lines are those of this text, whose comments name each object's template.
  if (!draft.notes().empty()) draft.AddFile(kRenderedFile, rendered);
  return draft;
}

}  // namespace coppice::convert
