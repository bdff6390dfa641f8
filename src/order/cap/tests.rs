use muster_session::session::OrderRequest;

fn message(kind: &str, rest: &str) -> String {
    format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>1</identifier><sender>county</sender>\
         <sent>2027-01-08T06:00:00-05:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>{rest}</alert>"
    )
}

fn info(headline: &str, area: &str, rest: &str) -> String {
    format!(
        "<info>{rest}<headline>{headline}</headline><area><areaDesc>{area}</areaDesc></area></info>"
    )
}

/// Its words, or what it cancels.
fn read(bytes: impl AsRef<[u8]>, typed: Option<&str>) -> Result<String, String> {
    let now = "2027-01-08T12:00:00Z".parse().unwrap();
    match super::read(bytes.as_ref(), Vec::new(), typed.map(String::from), now)? {
        OrderRequest::Send(order) => Ok(order.text),
        OrderRequest::Cancel { names, .. } => Ok(names.join("|")),
        OrderRequest::List => unreachable!(),
    }
}

#[test]
fn every_block_of_the_first_language_counts_until_it_expires() {
    let expires = |time| format!("<expires>2027-01-08T{time}:00-05:00</expires>");
    let old = info("Watch", "Hill", &expires("06:30"));
    let blocks = [
        info("Ended", "Ford", ""),
        info("Fini", "Ford", "<language>fr-CA</language>"),
        info("In effect", "Mill", &expires("07:30")),
        old.clone(),
        info("In effect", "Weir", "<language>en-US</language>"),
    ];
    let words = read(message("Update", &blocks.concat()), None).unwrap();
    assert_eq!(words, "Ended\nArea: Ford\n\nIn effect\nArea: Mill; Weir");
    assert!(read(message("Alert", &old), Some("Go")).unwrap_err().contains("expired"));
}

#[test]
fn a_message_is_read_in_the_encoding_that_it_states() {
    let declared = |label: &str| {
        format!("<?xml version='1.0' encoding='{label}'?>")
            + &message("Alert", &info("Peñón", "Añil", ""))
    };
    let latin = |text: String| Vec::from_iter(text.chars().map(|it| it as u8));
    let wide = format!("\u{feff}{}", declared("UTF-16"));
    let wide = Vec::from_iter(wide.encode_utf16().flat_map(u16::to_be_bytes));
    for bytes in [latin(declared("ISO-8859-1")), wide, declared("utf-16").into_bytes()] {
        assert_eq!(read(bytes, None).unwrap(), "Peñón\nArea: Añil");
    }
    assert!(read(latin(declared("UTF-8")), None).unwrap_err().contains("letters would be lost"));
}

#[test]
fn a_message_that_is_too_long_goes_with_typed_words() {
    let long = message("Alert", &info(&"Go. ".repeat(300), "Ford", ""));
    assert!(read(&long, None).unwrap_err().contains("shorter words"));
    assert_eq!(read(&long, Some("Go")).unwrap(), "Go");
}

#[test]
fn references_are_read_in_threes() {
    let cancel = |all| read(message("Cancel", &format!("<references>{all}</references>")), None);
    assert_eq!(cancel("a,1,T\n County EOC, 2, U").unwrap(), "a,1,T|County EOC,2,U");
    assert!(cancel("a,1,T 2").unwrap_err().contains("its reference"));
}
