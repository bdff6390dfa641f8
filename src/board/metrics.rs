//! The board as OpenMetrics, for a command post's own monitoring. It has counts, and nobody's name.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use muster_host::control::connections;
use muster_session::failure::{Failure, Reason};
use muster_session::report::{BoardReport, BoardRow, BoardState, Report};

use crate::output::Printer;

const KIND: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// One scrape is served at a time, so none may take long.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_REQUEST: u64 = 8_192;

type Gauge = (&'static str, &'static str, fn(&BoardRow) -> Option<f64>);

/// A silent team has no figure but its age, so that none passes for its present state.
const GAUGES: [Gauge; 7] = [
    ("age_seconds", "Since the team was last heard", |it| Some(it.age_seconds? as f64)),
    ("cards", "People with a card for it", |it| it.cards.map(f64::from)),
    ("alerts", "Alerts that stood when it was last heard", |it| {
        it.age_seconds.and(Some(it.alert_count.into()))
    }),
    ("present", "People in touch", |it| heard(it, it.present.into())),
    ("expected", "Those, and the missing", |it| heard(it, it.expected.into())),
    ("loss_ratio", "On the worst link", |it| heard(it, f64::from(it.loss_percent) / 100.0)),
    ("round_trip_seconds", "On the slowest link", |it| {
        heard(it, f64::from(it.round_trip_ms) / 1_000.0)
    }),
];

pub fn serve(
    address: SocketAddr,
    output: &mut Printer,
    look: impl Fn() -> Result<BoardReport, Failure>,
) -> Result<(), Failure> {
    let listener = TcpListener::bind(address).map_err(|error| {
        Reason::NotPossible.because(format!("cannot listen on {address}: {error}"))
    })?;
    output.print(&Report::Metrics {
        address: format!("http://{}/metrics", listener.local_addr()?),
    })?;
    // A scraper that goes away has only itself to tell.
    connections(listener.incoming()).for_each(|stream| _ = answer(&stream, &look));
    Ok(())
}

fn answer(
    mut stream: &TcpStream,
    look: impl Fn() -> Result<BoardReport, Failure>,
) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let lines = BufReader::new(stream.take(MAX_REQUEST)).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
    let is_scrape = head.first().is_some_and(|it| it.starts_with("GET /metrics "));
    let (status, kind, body) = match is_scrape.then(look) {
        Some(Ok(board)) => ("200 OK", KIND, text(&board)),
        Some(Err(failure)) => ("503 Service Unavailable", "text/plain", failure.message + "\n"),
        None => ("404 Not Found", "text/plain", "Ask for /metrics.\n".into()),
    };
    let length = body.len();
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n"
    );
    stream.write_all((head + &body).as_bytes())
}

fn text(board: &BoardReport) -> String {
    let label = |row: &BoardRow| format!("channel=\"{}\"", escaped(&row.channel));
    let mut text = "# TYPE muster_team_state stateset\n".to_owned();
    for row in &board.teams {
        for state in BoardState::ALL {
            let (word, is_so) = (state.word(), u8::from(state == row.state));
            text += &format!(
                "muster_team_state{{{},muster_team_state=\"{word}\"}} {is_so}\n",
                label(row)
            );
        }
    }
    for (name, help, value) in GAUGES {
        text += &format!("# TYPE muster_team_{name} gauge\n# HELP muster_team_{name} {help}.\n");
        let samples = board.teams.iter().filter_map(|row| Some((label(row), value(row)?)));
        text.extend(
            samples.map(|(label, value)| format!("muster_team_{name}{{{label}}} {value}\n")),
        );
    }
    text += "# TYPE muster_team info\n";
    let releases =
        board.teams.iter().filter_map(|row| Some((label(row), escaped(row.release.as_ref()?))));
    text.extend(
        releases.map(|(label, release)| {
            format!("muster_team_info{{{label},release=\"{release}\"}} 1\n")
        }),
    );
    text + "# EOF\n"
}

fn heard(row: &BoardRow, value: f64) -> Option<f64> {
    (row.age_seconds.is_some() && !row.is_silent).then_some(value)
}

fn escaped(text: &str) -> String {
    text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
