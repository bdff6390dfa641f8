//! Completions and manual pages, made from the command line's own description.

use std::io::{self, Write};
use std::path::PathBuf;

use clap::{CommandFactory, Subcommand};
use clap_complete::Shell;

use crate::args::Cli;

#[derive(Subcommand)]
pub enum ShellCommand {
    /// Print the script with which a shell completes these commands
    Completions { shell: Shell },
    /// Print the manual page, for `man -l -`
    Manual {
        /// Write a page for each command into this folder instead
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
}

impl ShellCommand {
    pub fn run(self) -> io::Result<()> {
        let mut command = Cli::command().disable_help_subcommand(true);
        let mut text = Vec::new();
        match self {
            Self::Completions { shell } => {
                clap_complete::generate(shell, &mut command, "muster", &mut text)
            }
            Self::Manual { out: None } => clap_mangen::Man::new(command).render(&mut text)?,
            Self::Manual { out: Some(folder) } => {
                std::fs::create_dir_all(&folder)?;
                clap_mangen::generate_to(command, folder)?
            }
        }
        match io::stdout().write_all(&text) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result,
        }
    }
}
