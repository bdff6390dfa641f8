//! Scratch.
use clap::Parser;
#[derive(Parser)]
enum Top {
    #[command(subcommand)]
    Lab(muster_lab::cli::LabCommand),
}
fn main() -> std::process::ExitCode {
    let Top::Lab(it) = Top::parse();
    it.run()
}
