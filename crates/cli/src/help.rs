//! The top-level `--help`, with the commands grouped by task. clap itself can list them under one heading only.

use std::fmt::Write;

use clap::Command;

/// A command that is in no group is listed last, as are `completions` and `help`.
const GROUPS: [(&str, &str); 6] = [
    ("Solve, here or on a cluster", "solve simulate series gradient modflow"),
    ("Prepare a model", "inspect import seal gallery"),
    ("Run jobs on a cluster", "load submit status watch page models jobs batches simulations cancel delete"),
    ("Read results", "fetch heads budget shortfall verify"),
    ("Start a cluster", "cluster authority etcd worker init gateway guest token"),
    ("Maintain a cluster", "doctor workers drain forget rebalance upgrade backup restore"),
];

pub fn grouped(root: Command) -> Command {
    let (header, literal) = (*root.get_styles().get_header(), *root.get_styles().get_literal());
    let mut rest = Vec::from_iter(root.get_subcommands().filter(|command| !command.is_hide_set()));
    let width = rest.iter().map(|command| command.get_name().len()).max().unwrap_or(0);
    let mut take = |name| Some(rest.remove(rest.iter().position(|command| command.get_name() == name)?));
    let groups = GROUPS.map(|(title, names)| (title, Vec::from_iter(names.split(' ').filter_map(&mut take))));
    let help = Command::new("help").about("Print this message, or a command's help");
    rest.push(&help);

    let mut list = String::new();
    for (title, commands) in groups.into_iter().chain([("Other", rest)]) {
        writeln!(list, "\n{header}{title}:{header:#}").expect("a string takes any text");
        for command in commands {
            let (name, about) = (command.get_name(), command.get_about().cloned().unwrap_or_default());
            writeln!(list, "  {literal}{name:width$}{literal:#}  {about}").expect("a string takes any text");
        }
    }
    root.help_template(format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n{list}\n{header}Options:{header:#}\n{{options}}{{after-help}}"
    ))
}
