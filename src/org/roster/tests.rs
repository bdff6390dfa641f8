use super::*;

const CLEAN: &str = "name,callsign,channels\nÅsa Berg,M7,\"MED-1,LOG\"\n\"Lee, Jo\",007,\n";

#[test]
fn a_roster_as_spreadsheets_save_it_gives_the_same_people() {
    let clean = parse(CLEAN).unwrap();
    let read =
        |person: &Person| format!("{}/{}/{}", person.name, person.callsign, person.channels.len());
    assert_eq!(clean.iter().map(read).collect::<Vec<_>>(), ["Åsa Berg/M7/2", "Lee, Jo/007/0"]);
    for saved in [
        "name;callsign;channels\r\nÅsa Berg;M7;MED-1,LOG\r\nLee, Jo;007;\r\n",
        "name\tcallsign\tchannels\rÅsa Berg\tM7\tmed-1 log\rLee, Jo\t007",
        "sep=;\nVolunteers, by name;;\n;;\n\nNAME;Call sign;Channel(s)\n;;\nÅsa Berg;M7;\"LOG;MED-1\"\n\nLee, Jo;007;\n ;;",
        ",Channels,Phone,Callsign,Name,\n,\"LOG\nMED-1\nlog\",1,M7, A\u{30a}sa\u{a0} Berg ,x\n,,2,007\u{200b},\"Lee, Jo\",\n",
        "name|callsign|channels\n---|---|---\nÅsa Berg|M7|MED\u{2013}1; LOG;\nname|callsign|channels\nLee, Jo|007|||\n",
        "Full Name,Radio call sign,Talkgroups\nÅsa Berg,M7,LOG MED-1\n\"Lee, Jo\",007,",
        "Surname;First name;Callsign;Channels\nBerg;Åsa;M7;LOG,MED-1\n;Lee, Jo;007;",
    ] {
        assert_eq!(parse(saved).as_ref(), Ok(&clean), "{saved:?}");
    }
}

#[test]
fn a_bad_row_is_named_with_its_cause() {
    let many = (0..17).map(|n| format!("CH{n}")).collect::<Vec<_>>().join(";");
    for (row, cause) in [
        ("Bo,,LOG", "the callsign cannot be empty"),
        (",B1,LOG", "the name cannot be empty"),
        ("Bo,a1,LOG", "row 4 has the callsign \"a1\" too"),
        ("Bo,B1,LOG,MED-1", "more cells than the header"),
        ("Bo,B1,\"LOG\nCy,C1,LOG", "a quote is opened and not closed"),
        ("Bo,B1,MED 1", "one channel or several"),
        ("Bo,B1,Search team;LOG", "one channel or several"),
        ("Bo,B1,Search and Rescue", "one channel or several"),
        ("Bo,B1,Med Team", "one channel or several"),
        ("Bo,B1,MED/LOG", "one channel or several"),
        ("Bo,B1,N/A", "a channel or none"),
        ("Bo,B1,-", "a channel or none"),
        ("Bo,TBD,LOG", "is no callsign"),
        ("B\u{fffd},B1,LOG", "older encoding"),
        ("B\x1b[2J,B1,LOG", "the name cannot contain the control character"),
        (&format!("Bo,{},LOG", "B".repeat(65)), "the callsign can be at most 64 characters"),
        (&format!("Bo,B1,{many}"), "17 channels"),
    ] {
        let text =
            format!("Title\r\n\r\nname,callsign,channels\r\nAnn,A1,\"LOG\nMED\"\r\n\r\n{row}");
        let problem = parse(&text).unwrap_err();
        assert!(problem.starts_with("row 6: ") && problem.contains(cause), "{row}: {problem}");
    }
}

#[test]
fn every_bad_row_is_listed() {
    let rows: String =
        (2..40).map(|row| format!("Bo,B{row},{}\n", ["N/A", "A B"][row % 2])).collect();
    let problem = parse(&format!("name,callsign,channels\n{rows}")).unwrap_err();
    let listed = problem.split(|c: char| !c.is_numeric()).filter_map(|it| it.parse().ok());
    let listed: std::collections::BTreeSet<usize> = listed.collect();
    assert!((2..40).all(|row| listed.contains(&row)) && problem.lines().count() == 2, "{problem}");
}

#[test]
fn spaces_part_channels_that_the_roster_names_elsewhere() {
    let people = parse("name,callsign,channels\nAnn,A1,med log\nBo,B1,MED;LOG").unwrap();
    assert_eq!(people[0].channels, people[1].channels);
}

#[test]
fn a_channel_of_one_that_is_nearly_another_is_pointed_out() {
    let all = "MED-1;LOGISTICS;OPS";
    let rows = format!("A,A1,{all}\nB,B1,{all}\nC,C1,MED1;MED-2;LOGISITCS\nD,D1,COMMAND");
    let strays = strays(&parse(&format!("name,callsign,channels\n{rows}")).unwrap());
    let found = strays.iter().map(|it| [&it.channel, &it.callsign, &it.resembles]);
    assert_eq!(Vec::from_iter(found), [["LOGISITCS", "C1", "LOGISTICS"], ["MED1", "C1", "MED-1"]]);
}

#[test]
fn what_is_no_roster_says_why() {
    for (text, cause) in [
        ("", "no row names the columns"),
        ("Ann,A1,LOG", "no row names the columns"),
        ("\nname;channels\nAnn;LOG", "row 2: the header has no column \"callsign\""),
        ("name,name,callsign,channels", "row 1: the header has more than one column \"name\""),
        ("name,callsign,channels\n,,\n", "nobody is listed"),
        ("PK\x03\x04\0\0", "not a CSV file"),
    ] {
        assert!(parse(text).unwrap_err().contains(cause), "{text:?}");
    }
}
