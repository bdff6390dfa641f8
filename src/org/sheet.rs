//! A card as a file, as a QR code and on paper. What the roster says stays text in all three.

use muster_node::{Card, Digest};
use muster_screen::qr;
use muster_session::failure::Failure;

/// Pixels to a module. With a whole byte, a row of modules is a row of the image.
const SCALE: usize = 8;
/// Mail leaves lines of this length alone.
const LINE: usize = 64;
const ADVICE: &str = "Keep this secret: whoever has it can speak as you.";

pub const HEAD: &str = r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="script-src 'none'">
<title>Muster cards</title>
<style>
  @page { margin: 10mm }
  body { margin: 0; font: 9pt sans-serif }
  section { display: inline-block; vertical-align: top; box-sizing: border-box; width: 92mm;
    min-height: 84mm; padding: 2mm 4mm; border: 1px dashed; break-inside: avoid;
    overflow-wrap: anywhere }
  h1, p { margin: 0 }
  h1 { font-size: 12pt }
  img { width: 62mm; height: 62mm; image-rendering: pixelated }
</style>
"#;

/// The callsign in upper case. If that is not fit for a path, what is fit and a hash of the whole.
pub fn file_name(card: &Card, kind: &str) -> String {
    let callsign = card.credential().callsign.folded();
    let fit = |c: char| if c.is_alphanumeric() || c == '-' { c } else { '_' };
    let stem: String = callsign.chars().map(fit).collect();
    match stem.trim_start_matches('-') {
        stem if stem == callsign => format!("{stem}.{kind}"),
        stem => format!("{stem}+{:.12}.{kind}", Digest::of("muster file name", &callsign)),
    }
}

/// The card comes first, so nothing that the roster says can be taken for it.
pub fn card_file(card: &Card) -> String {
    let (text, entry) = (card.text(), card.credential());
    let lines: String =
        text.as_bytes().chunks(LINE).map(|line| String::from_utf8_lossy(line) + "\n").collect();
    format!(
        "{lines}\nThe Muster card of {} ({}), from {}.\nChannels: {}.\n\
         To use it: muster init THIS-FILE\n{ADVICE}\n",
        entry.name,
        entry.callsign,
        card.organisation_name(),
        channels(card),
    )
}

/// A PNG of one bit a pixel.
pub fn qr_code(card: &Card) -> Result<Vec<u8>, Failure> {
    let modules = qr::modules(&card.short_text(), qr::Medium::Paper)?;
    let row = |row: &Vec<bool>| {
        row.iter().map(|dark| if *dark { 0 } else { 0xff }).collect::<Vec<u8>>().repeat(SCALE)
    };
    let pixels = modules.iter().map(row).collect::<Vec<_>>().concat();
    let (mut image, side) = (Vec::new(), (modules.len() * SCALE) as u32);
    let mut encoder = png::Encoder::new(&mut image, side, side);
    encoder.set_depth(png::BitDepth::One);
    encoder.set_compression(png::Compression::Fast);
    encoder.set_filter(png::Filter::Up);
    let written = encoder.write_header().and_then(|mut writer| writer.write_image_data(&pixels));
    written.map_err(std::io::Error::from)?;
    Ok(image)
}

/// Whether `image` has the form of what [`qr_code`] makes, which no photograph has.
pub fn is_qr_code(image: &[u8]) -> bool {
    let mut decoder = png::Decoder::new(std::io::Cursor::new(image));
    let header = decoder.read_header_info();
    header.is_ok_and(|it| it.width == it.height && it.bit_depth == png::BitDepth::One)
}

/// Six cards to a page, in order of callsign, to cut apart.
pub fn page(cards: &[Card]) -> String {
    let mut cards: Vec<_> = cards.iter().collect();
    cards.sort_by_cached_key(|card| card.credential().callsign.folded());
    let section = |card: &Card| {
        let entry = card.credential();
        let [name, callsign, organisation, channels] = [
            entry.name.as_str(),
            entry.callsign.as_str(),
            card.organisation_name().as_str(),
            &channels(card),
        ]
        .map(|text| format!("<bdi>{}</bdi>", html_escape::encode_text(text)));
        format!(
            "<section><h1>{name} ({callsign})</h1><p>{organisation}: {channels}</p>\
             <img src=\"{}\" alt=\"QR code\">\
             <p>Scan it, and give the text to <code>muster init</code>. {ADVICE}</p></section>\n",
            file_name(card, "png")
        )
    };
    HEAD.to_owned() + &cards.into_iter().map(section).collect::<String>()
}

fn channels(card: &Card) -> String {
    let channels = muster_session::org::news::listed(card.channels());
    card.warrant().map_or(channels.clone(), |it| format!("{channels}. Rights: {}", it.rights))
}
