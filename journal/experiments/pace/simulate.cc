// Simulates one host under bench/training.py's light load, from the costs that trace.cc recorded,
// to compare ways of scheduling and admitting over thousands of rollouts.
//
// Build: g++ -std=c++20 -O2 simulate.cc. Usage: simulate [NAME=VALUE]... TRACE...

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <fstream>
#include <list>
#include <map>
#include <random>
#include <sstream>
#include <vector>

std::map<std::string, double> option = {
    {"cores", 16},      // Of the host.
    {"group", 8},       // Copies in a fork.
    {"rate", 3000},     // Rollouts offered an hour,
    {"hours", 1},       // for this long.
    {"wait", 30},       // Seconds that a fork waits for room.
    {"useful", 0.88},   // The part of the cores that checkpoints, the daemon and the client leave.
    {"ceiling", 0.8},   // The part of the cores that admission promises.
    {"deadline", 0},    // Earliest deadline first, with this bonus for a command, in seconds.
    {"credit", 0},      // Seconds of head start for each second of lag,
    {"most", 0},        // up to this.
    {"in_use", 10},     // The least time for which a cluster is in use after a command.
    {"claim", 0},       // If set, a cluster claims cores only for this long after a command.
    {"backlog", 1e9},   // No fork is admitted while the mean lag of clusters in use is over this.
    {"hold", 1e9},      // A command waits while its cluster is further behind than this,
    {"longest", 5},     // for at most this long.
    {"hopeless", 1e9},  // A cluster that is this far behind is not waited for.
    {"lagging", 0},     // The least that a cluster claims while it is behind.
    {"head_start", 2},  // For a command.
    {"memory", 20},     // Seconds over which a cluster's cost is averaged.
    {"rescue", 1e9},    // Beyond this lag, a cluster that has savings gets
    {"steep", 100},     // this much more head start for each second of lag.
    {"earns", 1},       // Its savings grow by this much CPU time for each guest second,
    {"savings", 20},    // up to this, where they also start.
    {"hostile", 0},     // Clusters that need 3 cores. Each is replaced every minute.
    {"stale", 0},       // If set, a cluster's lag counts as it was when the cluster last ran.
    {"max_lag", 5},     // A cluster that is further behind gives the rest up.
    {"trial", 0},       // A hopeless one is waited for this long, and then while its lag shrinks.
    {"seed", 1},        // Of all that is random.
};

constexpr double kBin = 0.02, kTick = 0.004;

struct Segment {
  double command_seconds;
  std::vector<double> cpu;
};
std::vector<Segment> segments;
std::vector<double> idle;

struct Group {
  int left;
  std::vector<double> paces;
};

struct Cluster {
  Group* group;
  double born, origin, guest = 0, bin_done = 0, had = 0, rank = 0;
  std::vector<double> cpu;  // For each bin of guest time. Negative where it only idles.
  size_t segment;
  int commands_left;
  double slowness, next_command, command_end = -1, asked = 0, used, in_use_for, think = 0;
  double cpu_sum, guest_sum;
  double savings = option["savings"], seen_lag = 0, lag_when_asked = 0;
  bool waiting = false, hostile = false;

  double Cost(size_t bin) const {
    if (hostile) return 3 * kBin;
    return bin < cpu.size() && cpu[bin] >= 0 ? cpu[bin] : idle[bin % idle.size()];
  }
};

double Percentile(std::vector<double> values, double part) {
  std::ranges::sort(values);
  return values.empty() ? NAN : values[std::min<size_t>(values.size() - 1, values.size() * part)];
}

void Read(const char* path) {
  std::ifstream file(path);
  bool first = true;
  for (std::string line; std::getline(file, line); first = false) {
    std::istringstream words(line);
    Segment segment;
    words >> segment.command_seconds;
    for (double all, slowest; words >> all >> slowest;) segment.cpu.push_back(all / 1e6);
    if (first) idle.assign(segment.cpu.begin() + 200, segment.cpu.begin() + 600);
    if (!first) segments.push_back(segment);
  }
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    const size_t equals = word.find('=');
    if (equals == word.npos) Read(argv[i]);
    if (equals != word.npos) option.at(word.substr(0, equals)) = std::stod(word.substr(equals + 1));
  }
  const int cores = option["cores"], size = option["group"];
  const double seconds = 3600 * option["hours"], useful = option["useful"];
  const double deadline = option["deadline"], credit = option["credit"], most = option["most"];
  const double memory = option["memory"], hold = option["hold"], longest = option["longest"];
  const double hopeless = option["hopeless"], head_start = option["head_start"];
  const double rescue = option["rescue"], steep = option["steep"], earns = option["earns"];
  const double savings = option["savings"], stale = option["stale"];
  const double max_lag = option["max_lag"], trial = option["trial"];
  std::mt19937_64 random(option["seed"]);
  std::uniform_real_distribution<double> uniform;
  std::deque<double> arrivals;
  while (arrivals.size() < option["rate"] * option["hours"] / size) {
    arrivals.insert(arrivals.end(), uniform(random) < 0.1 ? 3 : 1, seconds * uniform(random));
  }
  std::ranges::sort(arrivals);
  const double offered = arrivals.size() * size;

  std::list<Group> groups;
  Group hostile{1};
  std::list<Cluster> clusters;
  std::vector<Cluster*> runnable;
  std::vector<double> latencies, spreads;
  double level = 0, good = 0, refused = 0, busy = 0, usual = 0.24;
  for (long tick = 0; !arrivals.empty() || !clusters.empty(); ++tick) {
    const double now = tick * kTick;
    while (tick % 25 == 0 && !arrivals.empty() && arrivals.front() <= now) {
      double claimed = 0, lag = 0, claiming = 0;
      for (const Cluster& c : clusters) {
        if (now - c.used > (option["claim"] ? option["claim"] : c.in_use_for)) continue;
        claimed += std::max(c.cpu_sum / c.guest_sum,
                            (now - c.origin - c.guest > 0.25) * option["lagging"]);
        lag += now - c.origin - c.guest;
        ++claiming;
      }
      if (claimed + size * usual <= option["ceiling"] * cores &&
          lag <= option["backlog"] * claiming) {
        Group& group = groups.emplace_back(size);
        for (int i = 0; i < size; ++i) {
          clusters.push_back({.group = &group,
                              .born = now,
                              .origin = now,
                              .had = level,
                              .segment = random() % segments.size(),
                              .commands_left = int(20 + random() % 31),
                              .slowness = uniform(random) < 0.05 ? 3. : 1.,
                              .next_command = now + uniform(random),
                              .used = now,
                              .in_use_for = option["in_use"],
                              .cpu_sum = usual * memory,
                              .guest_sum = memory});
        }
      } else if (now - arrivals.front() > option["wait"]) {
        refused += size;
      } else {
        break;
      }
      arrivals.pop_front();
    }

    for (int i = 0; tick % long(60 / kTick) == 0 && i < option["hostile"] && now < seconds; ++i) {
      clusters.push_back({.group = &hostile,
                          .born = now,
                          .origin = now,
                          .had = level,
                          .used = now,
                          .in_use_for = 60,
                          .cpu_sum = 1,
                          .guest_sum = 1e9,
                          .hostile = true});
    }

    runnable.clear();
    for (Cluster& c : clusters) {
      const bool asked = c.command_end < 0 && c.commands_left > 0 && now >= c.next_command;
      if (asked) c.in_use_for = std::clamp((now - c.used) * 1.5, c.in_use_for, 120.);
      const double behind = now - c.origin - c.guest;
      if (asked && now < c.next_command + kTick) c.lag_when_asked = behind;
      const bool in_vain =
          behind >= hopeless && now >= c.next_command + trial && behind >= c.lag_when_asked - 1e-6;
      if (asked && (behind <= hold || in_vain || now >= c.next_command + longest)) {
        const Segment& segment = segments[c.segment++ % segments.size()];
        const size_t first = c.guest / kBin + 1;
        c.cpu.resize(std::max(c.cpu.size(), first + segment.cpu.size()), -1);
        for (size_t i = 0; i < segment.cpu.size(); ++i)
          c.cpu[first + i] = std::max(c.cpu[first + i], 0.) + segment.cpu[i];
        c.command_end = first * kBin + segment.command_seconds;
        c.think = c.slowness * (segment.cpu.size() * kBin - segment.command_seconds);
        c.asked = c.next_command;
      }
      const bool attended = asked || c.command_end >= 0;
      if (attended) c.used = now;
      c.origin = std::max(c.origin, now - c.guest - max_lag);
      if (!c.waiting && now - c.origin - c.guest < (attended ? 0 : 0.025)) continue;
      if (!stale || !c.waiting || (asked && now < c.next_command + kTick))
        c.seen_lag = now - c.origin - c.guest;
      const double lag = c.seen_lag;
      if (!c.waiting) c.had = std::max(c.had, level);
      c.waiting = true;
      c.rank = deadline ? -lag - attended * deadline
                        : c.had - attended * head_start - std::min(credit * lag, most);
      if (c.savings > 0 && lag > rescue) c.rank -= steep * (lag - rescue);
      if (now - c.used > c.in_use_for) c.rank = 1e9 - c.used;
      runnable.push_back(&c);
    }
    std::ranges::sort(runnable, {}, &Cluster::rank);

    double spare = cores * kTick;
    for (Cluster* c : runnable) {
      if (spare <= 0) break;
      const double given = std::min(spare, kTick) * useful, before = c->guest;
      double left = given;
      while (left > 0 && c->waiting) {
        const size_t bin = c->guest / kBin + 1e-6;
        const double end = std::min((bin + 1) * kBin, now + kTick - c->origin);
        const double cost = (end - c->guest) / kBin * c->Cost(bin);
        c->guest = cost <= left ? end : c->guest + (end - c->guest) * left / cost;
        left -= cost;
        c->waiting = c->guest < now + kTick - c->origin - 1e-6;
      }
      const double spent = given - std::max(left, 0.);
      spare -= spent / useful;
      const double kept = 1 - (c->guest - before) / memory;
      c->cpu_sum = c->cpu_sum * kept + spent;
      c->guest_sum = c->guest_sum * kept + c->guest - before;
      c->seen_lag = now - c->origin - c->guest;
      c->savings = std::min(savings, c->savings + earns * (c->guest - before) - spent);
      if (c->rank > 1e8) continue;
      busy += spent / useful;
      level = std::max(level, c->rank);
      c->had += spent / (c->used == now ? 4 : 1);
      if (c->command_end < 0 || c->guest < c->command_end) continue;
      c->command_end = -1;
      latencies.push_back(now + kTick - c->asked);
      c->next_command = now + c->think;
      if (--c->commands_left > 0) continue;
      const double pace = std::min(1., c->guest / (now - c->born));
      good += pace >= 0.95;
      std::vector<double>& paces = c->group->paces;
      paces.push_back(pace);
      if (--c->group->left == 0)
        spreads.push_back(std::ranges::max(paces) - std::ranges::min(paces));
    }
    clusters.remove_if(
        [&](const Cluster& c) { return c.hostile ? now > c.born + 60 : c.group->left == 0; });
  }
  std::printf(
      "good %.3f refused %.3f of admitted %.3f spread p99 %.3f command p50 %.2f p90 %.2f "
      "p99 %.2f max %.0f busy %.2f\n",
      good / offered, refused / offered, good / (offered - refused), Percentile(spreads, 0.99),
      Percentile(latencies, 0.5), Percentile(latencies, 0.9), Percentile(latencies, 0.99),
      Percentile(latencies, 1), busy / seconds / cores);
}
