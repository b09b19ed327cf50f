// The hidden command that prints the man page nsrebuild(8). The build installs its output.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/interface_description.h"

namespace nsrebuild::cli {
namespace {

constexpr char kIntroduction[] = R"(.SH SYNOPSIS
.B nsrebuild
.I COMMAND
.RI [ OPTIONS ]
.SH DESCRIPTION
Stop the filesystem, and then recover it:
.PP
.RS
.nf
ceph fs fail cephfs
nsrebuild recover \-\-fs cephfs
.fi
.RE
.PP
The filesystem is unchanged until the plan is confirmed. Repeating an interrupted command resumes its job.
To spread the work, start
.BI nsrebuild\-agent@ FILESYSTEM .service
on each storage server.
)";

constexpr char kConclusion[] = R"(.SH ENVIRONMENT
.TP
.BR CEPH_CONF ", " CEPH_ARGS
As for Ceph's tools.
.TP
.B SPDLOG_LEVEL
The log level, for example
.BR debug .
.SH SEE ALSO
.BR ceph (8),
and runbook.md in /usr/share/doc/nsrebuild/docs.
)";

// The leading zero-width character keeps a line that starts with a period from being a request.
std::string escape_roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"\n", "\n\\&"}});
}

void print_option(const OptionDescription& option) {
  const std::string value =
      option.choices.empty() ? option.value_name : fmt::to_string(fmt::join(option.choices, "|"));
  fmt::print(".TP\n\\fB{}\\fR{}\\fI{}\\fR{}\n{}\n",
             escape_roff(fmt::to_string(fmt::join(option.names, ", "))),
             option.names.empty() || value.empty() ? "" : " ", escape_roff(value),
             option.is_required ? " (required)" : "", escape_roff(option.help));
}

void print_manual(const CLI::App& app) {
  const CommandDescription program = describe_command(app);
  fmt::print(".TH NSREBUILD 8 \"\" \"nsrebuild {}\"\n.SH NAME\nnsrebuild \\- {}\n{}.SH OPTIONS\n",
             NSREBUILD_VERSION, program.help, kIntroduction);
  for (const OptionDescription& option : program.options) print_option(option);
  fmt::print(".SH COMMANDS\n");
  for (const CommandDescription& command : describe_subcommands(app)) {
    fmt::print(".SS nsrebuild {}\n{}\n", command.name, escape_roff(command.help));
    for (const OptionDescription& option : command.options) print_option(option);
  }
  fmt::print(".SH EXIT STATUS\n.nf\n{}\n.fi\n{}", escape_roff(app.get_footer()), kConclusion);
}

}  // namespace

void register_manual_command(CLI::App& app) {
  app.add_subcommand("manual", "Print the man page")->group("")->callback([&app] { print_manual(app); });
}

}  // namespace nsrebuild::cli
