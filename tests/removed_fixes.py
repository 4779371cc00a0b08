"""Mutants that each put back one bug of 207145a, for mutants.py. They are named for the bug.

journal/bugs/tests-without-their-fixes.md has what each test then says.
"""

ACTIONS = "python/coppice/rl/actions.py"
MCP = "python/coppice/mcp/tools.py"
ARGUMENTS = "python/coppice/arguments.py"
OPTIONS = "src/cli/command_line.cc"
ENVIRONMENT = "src/environment/environment.cc"
ARCHIVE = "src/environment/container_archive.cc"

PRINTED = "test_episodes.py what_the_command_printed"
MCP_TOOLS = "test_mcp.py forks_and_uses"
UNCLEAR = "test_values.py no_clear_meaning"
COMMAND_LINE = "test_values.py the_command_line"
NO_IMAGE = "environment_test WhatIsNoImage"

REMOVED_FIXES: dict[str, tuple[str, str, str, str]] = {
    "score-an-action-cut-short": (
        "python/coppice/rl/episode.py",
        "if not is_agents_doing(error):",
        "if not is_agents_doing(error) and not isinstance(error, errors.DeadlineExceeded):",
        "test_fleet_failures_in_training.py merely_slow",
    ),
    "score-an-mcp-exec-cut-short": (
        MCP,
        "with self._acting_on(cluster):\n            [result]",
        "if True:\n            [result]",
        "test_fleet_failures_in_training.py merely_slow",
    ),
    "overlook-gyms-wrappers": (
        "python/coppice/rl/gym_wrappers.py",
        "for each in callers.values()",
        "for each in ()",
        "test_gymnasium.py own_step_limit",
    ),
    "hide-a-flood": (
        ACTIONS,
        "shorten(printed)",
        "'' if result.error else shorten(printed)",
        PRINTED,
    ),
    "glue-the-streams": (
        ACTIONS,
        "(result.stdout, result.stderr)",
        "(result.stdout + result.stderr)",
        PRINTED,
    ),
    "act-in-dash": (
        "python/coppice/rl/shell_state.py",
        '"bash", "-c", script]',
        '"sh", "-c", \'eval "$_action"\']',
        "test_episodes.py bash_that_remembers",
    ),
    "hide-a-flood-from-mcp": (
        MCP,
        " and not isinstance(result.error, errors.OutputLimit)",
        "",
        MCP_TOOLS,
    ),
    "exec-in-dash-for-mcp": (MCP, '["bash", "-c", "--",', '["sh", "-c",', MCP_TOOLS),
    "reset-the-mode-for-mcp": (MCP, "write(path, text,", "write(path, text, 0o644,", MCP_TOOLS),
    "reset-the-mode": (
        "python/coppice/aio/machine.py",
        "keep_mode=mode is None",
        "keep_mode=False",
        "test_true_reports.py keeps_its_mode",
    ),
    "wait-a-minute-for-a-ping": (
        "python/coppice/fleet_folder.py",
        '("grpc.http2.ping_timeout_ms", ping_timeout_ms),',
        "",
        "test_installed_client.py no_other_can_say",
    ),
    "take-a-repr-for-a-word": (
        ARGUMENTS,
        "[word(each) for each in words]",
        "[str(each) for each in words]",
        "test_values.py as_their_text",
    ),
    "overflow-numpys-numbers": (
        ARGUMENTS,
        "math.floor(number * per_second",
        'math.floor((value if hasattr(value, "ndim") else number) * per_second',
        "test_values.py every_kind_of_number",
    ),
    "write-none-as-nothing": (
        ARGUMENTS,
        "if isinstance(data, str):\n        return data.encode()",
        'if data is None or isinstance(data, str):\n        return (data or "").encode()',
        UNCLEAR,
    ),
    "take-no-bytes-for-the-default": (
        ARGUMENTS,
        "return 0 if value is None",
        "return 0 if not value",
        UNCLEAR,
    ),
    "take-a-decimal-mode-in-python": (ARGUMENTS, "if number > 0o777 and", "if False and", UNCLEAR),
    "advance-by-none": (
        ARGUMENTS,
        "if value is None and not zero_ok:",
        "if value is None:",
        UNCLEAR,
    ),
    "fork-true-ways": (
        "python/coppice/aio/cluster.py",
        "isinstance(n, bool) or ",
        "",
        UNCLEAR,
    ),
    "end-a-duration-in-seconds": (
        "src/base/duration.cc",
        "is_first && name.empty()",
        "name.empty()",
        "quantities_test CouldMeanSomethingElse",
    ),
    "know-no-days": (
        "src/base/duration.cc",
        '{"d day days", 24h},',
        "",
        "quantities_test AsPeopleWriteThem",
    ),
    "know-no-gi": ("src/base/size.cc", 'unit == letter + "I" || ', "", "quantities_test Sizes"),
    "let-cli11-read-integers": (
        OPTIONS,
        "if (Integer number = 0; absl::SimpleAtoi(text, &number)) return std::to_string(number);",
        "if (text.size() < 99) return text;",
        COMMAND_LINE,
    ),
    "let-cli11-read-fractions": (
        OPTIONS,
        "&number) && std::isfinite",
        "&number) || std::isfinite",
        COMMAND_LINE,
    ),
    "take-a-name-for-a-variable": (
        OPTIONS,
        "equals == 0 || equals == std::string::npos",
        "equals == 0",
        COMMAND_LINE,
    ),
    "take-a-decimal-mode": (
        "src/environment/table.cc",
        "if (!as_chmod || *as_chmod == number)",
        "if (!as_chmod || number >= 0)",
        "environment_test AModeIs",
    ),
    "run-on-no-machine": (
        ENVIRONMENT,
        "if (step.machines.empty())\n    return table.ErrorIn",
        "if (step.machines.size() > 99)\n    return table.ErrorIn",
        "environment_test ErrorsNameTheLine",
    ),
    "wait-for-a-ready-entrys-background": (
        ENVIRONMENT,
        'sh -ec "$check" >/dev/null 2>&1 && exit',
        'output=$(sh -ec "$check" 2>&1) && exit',
        "test_values.py a_ready_entry",
    ),
    "cut-an-images-name-at-its-dot": (
        "src/environment/image_name.cc",
        "ending.size());\n  }\n  return name;",
        "ending.size());\n  }\n  return name.substr(0, name.find('.'));",
        "environment_test AnOciImageIsNamed",
    ),
    "let-images-share-a-name": (
        "src/environment/image_steps.cc",
        "if (first.id == id) continue;",
        "if (!name.empty()) continue;",
        "environment_test ANameThatDocker",
    ),
    "hold-a-bill-of-materials": (
        ARCHIVE,
        "if (!DescribesImages(path, document))",
        "if (!DescribesImages(path, document) && document.is_discarded())",
        "environment_test OnlySoMuch",
    ),
    "need-every-configuration": (
        ARCHIVE,
        "if (!documents.contains(image.config)) return std::nullopt;",
        "",
        NO_IMAGE,
    ),
    "take-a-chart-for-an-image": (
        ARCHIVE,
        ' || !may_be(manifest.at("config"), ".image.")',
        "",
        NO_IMAGE,
    ),
    "take-a-signature-for-an-image": (
        ARCHIVE,
        'if (!may_be(layer, ".tar")) return std::nullopt;',
        "",
        NO_IMAGE,
    ),
    "load-a-platform-twice": (
        ARCHIVE,
        " || !platforms.insert(image->platform).second",
        "",
        NO_IMAGE,
    ),
    "count-an-image-for-each-name": (
        ARCHIVE,
        "if (is_new) {",
        "if (is_new || !images.empty()) {",
        NO_IMAGE,
    ),
    "refuse-null-for-nothing": (
        ARCHIVE,
        " || found->is_null()",
        "",
        "environment_test ANameThatDocker",
    ),
    "keep-a-plus-in-a-tag": (
        ARCHIVE,
        '{{"+", "_"}}',
        '{{"+", "+"}}',
        "environment_test AnOciImageIsNamed",
    ),
    "keep-a-digest-in-a-name": (
        "src/environment/image_name.cc",
        "name.substr(0, name.find('@'))",
        "name.substr(0)",
        "environment_test AnOciImageIsNamed",
    ),
}
