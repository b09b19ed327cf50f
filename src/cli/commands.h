// The commands of nsrebuild. Each is defined in the file of its name, and registered in main.cc.
#pragma once

#include "cli/command.h"

namespace nsrebuild::cli {

void register_preflight_command(CLI::App& app, CommonOptions& options);
void register_recover_command(CLI::App& app, CommonOptions& options);
void register_plan_command(CLI::App& app, CommonOptions& options);
void register_publish_command(CLI::App& app, CommonOptions& options);
void register_agent_command(CLI::App& app, CommonOptions& options);
void register_agent_spec_command(CLI::App& app, CommonOptions& options);
void register_create_keys_command(CLI::App& app, CommonOptions& options);
void register_status_command(CLI::App& app, CommonOptions& options);
void register_audit_command(CLI::App& app, CommonOptions& options);
void register_explain_command(CLI::App& app, CommonOptions& options);
void register_report_command(CLI::App& app, CommonOptions& options);
void register_findings_command(CLI::App& app);
void register_verify_command(CLI::App& app, CommonOptions& options);
void register_undo_command(CLI::App& app, CommonOptions& options);
void register_mount_command(CLI::App& app, CommonOptions& options);
void register_backup_command(CLI::App& app, CommonOptions& options);
void register_restore_attributes_command(CLI::App& app, CommonOptions& options);
void register_cleanup_command(CLI::App& app, CommonOptions& options);
void register_manual_command(CLI::App& app);
void register_completion_command(CLI::App& app);
}  // namespace nsrebuild::cli
