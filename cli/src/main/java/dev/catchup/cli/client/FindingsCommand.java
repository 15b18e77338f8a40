package dev.catchup.cli.client;

import picocli.CommandLine.Command;

/** Groups the commands on findings. */
@Command(
    name = "findings",
    description = "Works with findings: confirmed wrong or absent records.",
    subcommands = {
      ListFindingsCommand.class,
      ShowFindingCommand.class,
      ExportFindingsCommand.class,
      RecheckFindingCommand.class,
      AcknowledgeFindingCommand.class
    })
public final class FindingsCommand {}
