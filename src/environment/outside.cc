#include "environment/outside.h"

#include <fmt/ranges.h>

#include "base/file.h"
#include "cluster/cut.h"
#include "http/host_patterns.h"
#include "protocol/gateway.h"

namespace coppice {
namespace {

using Step = Environment::Step;

constexpr std::chrono::seconds kOutsideStepTimeout{120};

// The store may not be installed yet, and then takes the certificate up when it is. Indexes that
// were recorded on one day are read on the guest's, so apt must not look at their dates.
constexpr char kTrustGateway[] = R"sh(
  mkdir -p ${authority%/*} ${store%/*} /usr/lib/ssl /etc/systemd/system.conf.d $own
  /run/coppice/sh -c "wget -qO $authority $authority_url && wget -qO $own/trust $trust_url"
  cat $authority >>$store
  if command -v update-ca-certificates >/dev/null; then update-ca-certificates; fi
  test -e /usr/lib/ssl/cert.pem || ln -sf $store /usr/lib/ssl/cert.pem
  printf '%s\n' $variables >>/etc/environment
  printf '[Manager]\nDefaultEnvironment=%s\n' "$variables" >/etc/systemd/system.conf.d/50-coppice.conf
  echo nameserver $gateway >/etc/resolv.conf
  echo 'Acquire::Check-Date "false";' >$apt_settings
)sh";

// It runs again after each use of dpkg, which may have brought a runtime or iptables. Pods'
// addresses mean nothing to the gateway.
constexpr char kTrustInContainers[] = R"sh(
  for runtime in /usr/bin/crun /usr/bin/runc /usr/sbin/runc; do
    test -f $runtime && ! test -L $runtime && ! test -e $runtime.distrib || continue
    dpkg-divert --quiet --local --rename $runtime
    install $own/trust $runtime
  done
  unit=/etc/systemd/system/coppice-outside.service
  if test -x /usr/sbin/iptables && ! test -e $unit; then
    printf '%s\n' [Service] Type=oneshot \
      "ExecStart=/usr/sbin/iptables -w -t nat -I POSTROUTING -d $gateway -j MASQUERADE" \
      [Install] WantedBy=multi-user.target >$unit
    if test $(cat /proc/1/comm) = systemd; then
      systemctl --quiet enable --now ${unit##*/}
    else
      systemctl --quiet --root=/ enable ${unit##*/}
    fi
  fi
)sh";

// A daemon in Go reads the store only once. During a boot, none has started yet.
constexpr char kFinishTrusting[] = R"sh(
  echo "DPkg::Post-Invoke { \"sh $own/trust-in-containers\"; };" >${apt_settings}-runtimes
  sh -e $own/trust-in-containers
  if test $(cat /proc/1/comm) = systemd; then
    systemctl daemon-reload
    if systemctl --quiet is-active containerd; then systemctl restart containerd; fi
  fi
  sync
  touch $has_trusted
  sync
)sh";

// The bundled Kubernetes has no server for CoreDNS to forward to.
constexpr char kForwardPodsQueries[] = R"sh(
  test -f /etc/kubernetes/admin.conf || exit 0
  k='kubectl --kubeconfig /etc/kubernetes/admin.conf --namespace kube-system'
  $k get configmap coredns --output yaml >/run/coredns.yaml 2>/dev/null || exit 0
  grep -q forward /run/coredns.yaml && exit 0
  sed "s/^\( *\)errors$/&\n\1forward . $gateway/" /run/coredns.yaml | $k replace --filename -
  $k rollout restart deployment coredns
  $k rollout status deployment coredns
  while $k get pods --selector k8s-app=kube-dns | grep -q Terminating; do sleep 1; done
)sh";

// The script, after the values of its variables.
std::string Script(std::string_view script) {
  std::vector<std::string> variables;
  for (const std::string_view name : protocol::kTrustVariables) {
    variables.push_back(fmt::format("{}={}", name, protocol::kTrustStore));
  }
  return fmt::format(
      "gateway={0} authority_url=http://{0}{1} trust_url=http://{0}{2} authority={3} store={4} "
      "apt_settings={5} has_trusted={6} own=/var/lib/coppice variables='{7}'{8}",
      protocol::kGatewayAddress, protocol::kAuthorityPath, protocol::kTrustProgramPath,
      protocol::kAuthorityFile, protocol::kTrustStore, protocol::kAptSettingsFile,
      protocol::kHasTrustedFile, fmt::join(variables, " "), script);
}

// What each machine fetches from the gateway and runs, once for each disk that it has.
std::string TrustScript() {
  return fmt::format("set -e\n{}\ncat >$own/trust-in-containers <<'END'\n{}\nEND\n{}",
                     Script(kTrustGateway), Script(kTrustInContainers), kFinishTrusting);
}

absl::StatusOr<OutsideRules> ReadRules(const toml::node& node) {
  ASSIGN_OR_RETURN(const Table table, Table::Of(node, {"allow", "recording", "offline"}));
  OutsideRules rules;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, table.Strings("allow"));
  const absl::StatusOr<std::vector<std::string>> allowed = ParseHostPatterns(names);
  if (!allowed.ok()) return table.ErrorIn("allow", std::string(allowed.status().message()));
  rules.mutable_allow()->Assign(allowed->begin(), allowed->end());

  ASSIGN_OR_RETURN(*rules.mutable_recording(), table.String("recording", "default"));
  if (!IsRecordingName(rules.recording())) {
    return table.ErrorIn("recording",
                         "use up to 64 letters, digits, hyphens, underscores and dots");
  }
  // Gain: no server's failure can reach an episode. Off because a new recording is empty. Turn it
  // on once each task has been recorded (journal/whose-fault-an-outside-failure-is.md).
  if (const toml::node* offline = table.Find("offline")) {
    if (!offline->is_boolean()) return table.ErrorIn("offline", "expected true or false");
    rules.set_offline(offline->value_or(false));
  }
  return rules;
}

}  // namespace

absl::Status AddOutside(const toml::node& node, Environment& environment) {
  if (environment.config.members_size() >= kMaxMembers) {
    return ErrorAt(
        node, fmt::format("with [outside], a cluster has at most {} machines", kMaxMembers - 1));
  }
  // The gateway boots from a copy of the first machine's disk.
  Step start{.description = "start the gateway",
             .origin = OriginOf(node),
             .machines = {0},
             .command = "sync",
             .timeout = kOutsideStepTimeout,
             .may_fail = true};  // That machine may be off.
  Step::Gateway& gateway = start.gateway.emplace();
  ASSIGN_OR_RETURN(gateway.rules, ReadRules(node));
  const std::filesystem::path program =
      ShareFolder() / "gateway" / NameOf(ArchitectureOf(environment.config));
  ASSIGN_OR_RETURN(gateway.programs["coppice-gateway"], ReadFile(program));
  ASSIGN_OR_RETURN(gateway.programs[protocol::kTrustProgramPath + 1],
                   ReadFile(program.string() + "-trust"));
  gateway.programs[protocol::kTrustScriptPath + 1] = TrustScript();
  environment.steps.push_back(std::move(start));

  environment.steps.push_back({.description = "trust the gateway",
                               .origin = OriginOf(node),
                               .machines = environment.steps.front().machines,
                               .command = protocol::kTrustCommand,
                               .timeout = kOutsideStepTimeout});
  LeadPodsToGateway(node, environment);
  return absl::OkStatus();
}

void LeadPodsToGateway(const toml::node& node, Environment& environment) {
  environment.steps.push_back({.description = "lead pods to the gateway",
                               .origin = OriginOf(node),
                               .machines = {environment.steps.front().machines.front()},
                               .command = Script(kForwardPodsQueries),
                               .timeout = kOutsideStepTimeout});
}

}  // namespace coppice
