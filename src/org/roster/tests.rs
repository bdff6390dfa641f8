use super::*;

fn parse(text: &str) -> Result<Vec<Person>, String> {
    super::parse(text, &BTreeSet::new(), &BTreeSet::new()).map(|roster| roster.people)
}

const CLEAN: &str = "name,callsign,channels\nÅsa Berg,M7,\"MED-1,LOG\"\n\"Lee, Jo\",007,\n";

#[test]
fn a_roster_as_spreadsheets_save_it_gives_the_same_people() {
    let clean = parse(CLEAN).unwrap();
    let read =
        |person: &Person| format!("{}/{}/{}", person.name, person.callsign, person.channels.len());
    assert_eq!(clean.iter().map(read).collect::<Vec<_>>(), ["Åsa Berg/M7/2", "Lee, Jo/007/0"]);
    for saved in [
        "name;callsign;channels\r\nÅsa Berg;M7;MED-1,LOG\r\nLee, Jo;007;\r\n",
        "name, callsign, channels\nÅsa Berg, M7, LOG;MED-1,\n\"Lee, Jo\", 007,",
        "Incident:,INC-2027-014\nVersion,v2\nContact,ops1@relief.org\nUpdated:,5 Jan 2027,\nRelief, 2027\nname,callsign,channels\nÅsa Berg,M7,LOG;MED-1\n\"Lee, Jo\",007",
        "name\tcallsign\tchannels\rÅsa Berg\tM7\tmed-1，log\rLee, Jo\t007",
        "sep=;\nVolunteers, by name;;\n;;\n\nNAME;Call sign;Channel(s)\n;;\nÅsa Berg;M7;\"LOG;MED-1\"\n\nLee, Jo;007;\n ;;",
        ",Channels,Phone,Callsign,Name,\n,\"LOG\nMED-1\nlog\",1,M7, A\u{30a}sa\u{a0} Berg ,\n2,,2,007\u{200b},\"Lee, Jo\",\n",
        "name|callsign|channels\n---|---|---\nÅsa Berg|M7|MED\u{2013}1; LOG;\nname|callsign|channels\nLee, Jo|007|||\n",
        "Full Name,Radio call sign,Talkgroups\nÅsa Berg,M7,LOG،MED-1\n\"Lee, Jo\",007,",
        "Surname;First name;Callsign;Channels\nBerg;Åsa;M7;LOG,MED-1\n;Lee, Jo;007;",
        "Name;Surname;Callsign;Channels;Channel 2;Channel notes\nÅsa Berg;Berg;M7;LOG,MED-1;;\"a; \"\"b\"\"\nc; d; e\"\nLee, Jo;Lee;007",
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
        ("Bo,B1,MED-1 MED-2;LOG", "one channel or several"),
        ("Bo,B1,MED and Rescue", "one channel or several"),
        ("Bo,B1,Med Team", "one channel or several"),
        ("Bo,B1,MED/LOG", "one channel or several"),
        ("Bo,B1,MED-1 and LOG-2", "one channel or several"),
        ("Bo,B1,MED-1 to MED-3", "one channel or several"),
        ("Bo,B1,MED-1..3", "one channel or several"),
        ("Bo,B1,MED-1\u{2013}MED-3", "one channel or several"),
        ("Bo,B1,MED-1~3", "one channel or several"),
        ("Bo,B1,MED-*", "one channel or several"),
        ("Bo,B1,MED\\LOG", "one channel or several"),
        ("Bo,B1, \"MED-1\"", "a mark beside"),
        ("Bo,B1,\"['MED','LOG']\"", "a mark beside"),
        ("Bo,B1,(CMD-1)", "a mark beside"),
        ("Bo,B1,MED-1 CMD-1?", "a mark beside"),
        ("Bo,B1,MED;LOG.", "a mark beside"),
        ("Bo,B1,No", "a channel or none"),
        ("Bo,B1,same as above", "one channel or several"),
        ("Bo,B1,1st MED", "one channel or several"),
        ("Bo,B1,not CMD-1", "one channel or several"),
        ("Bo,B1,MED-1;2;3", "short for another channel"),
        ("Bo,B1,#REF!", "a spreadsheet's error"),
        ("Bo,B1,MED-1;#REF!", "a spreadsheet's error"),
        ("Lee, Sam,S1,", "more cells than the header"),
        ("Bo;B1;MED-1,LOG-2", "parted by another mark"),
        ("Call,Name,Nets", "other columns than row 3"),
        ("Bo,B1,\"MED-1\nnot\nCMD-1\"", "one channel or several"),
        ("Bo,B1,Err:502", "a spreadsheet's error"),
        ("Lee, Sam,S1", "more cells than the header"),
        ("Bo; B1; MED,OPS", "parted by another mark"),
        ("Lee, Sam, S1,", "more cells than the header"),
        ("#NAME?,B1,LOG", "a spreadsheet's error"),
        ("Callsign,Name,Channels", "other columns than row 3"),
        ("Bo,B1,N/A", "a channel or none"),
        ("Bo,B1,-", "a channel or none"),
        ("Bo,B1,\u{200e}LOG", "unseen or wide"),
        ("Bo,B1,MED;ＬＯＧ", "unseen or wide"),
        ("Bo,LOG", "a cell seems to be missing"),
        ("Bo,LOG,B1", "check their order"),
        ("Bo,A1\u{200e},LOG", "row 4 has the callsign"),
        ("?ukasz,B1,LOG", "a letter that was lost"),
        ("Bo,?1,LOG", "a letter that was lost"),
        ("Bo,B1,???-1", "a letter that was lost"),
        ("?????,????,????", "a letter that was lost"),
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
fn no_cell_or_row_that_may_matter_is_dropped_in_silence() {
    for (text, cause) in [
        ("Name,Callsign,Channel,Channel 2\nAnn,A1,MED-1,LOG-2", "column 4 may hold channels"),
        ("Name,Callsign,Channels,Talkgroups\nAnn,A1,MED-1,LOG-2", "column 4 may hold channels"),
        ("Name,Callsign,Channels,,\nAnn,A1,MED-1,LOG-2,SAR-3", "column 4 has no title"),
        ("Callsign,Channels,Name,\nA1,MED-1,LOG-2,Ann", "column 4 has no title"),
        ("name,callsign,channels,notes\nAnn,A1,MED,LOG\nBo,B1,LOG,log", "a note or a channel"),
        ("name,callsign,channels,notes\nAnn,A1,MED-10,MED-1", "a note or a channel"),
        ("name,callsign,channels,phone\nAnn,A1,MED,LOG\nBo,B1,LOG,555", "a note or a channel"),
        ("name,callsign,channels,role\nAnn,A1,MED,LOG,\nBo,B1,LOG", "a note or a channel"),
        ("Name,Surname,Callsign,Channels\nAshlee,Lee,A1,MED-1", "that the name lacks"),
        ("Name,Surname,Callsign,Channels\nAnn,Lee,A1,MED-1", "that the name lacks"),
        ("Name,First name,Callsign,Channels\nLee,Ann,A1,MED-1", "that the name lacks"),
        ("name,callsign,channels,notes\nAnn,A1,MED-1,\"Doc\nBo,B1,MED-1", "a quote is opened"),
        (
            "name,callsign,channels,a,b\nAnn,A1,MED,\"Doc\nBo,B1,\"MED\"\nCy,C1,",
            "a quote is opened",
        ),
        ("Title\nname,callsign,channels,\"notes\nAnn,A1,\"MED\"\nBo,B1,MED", "a quote is opened"),
        ("name,callsign,notes,channels\nBo,B1,\",MED-1\nCy,C1,\",CMD-1", "a quote is opened"),
        ("name,callsign,notes,channels\nBo,B1,\" late,MED\nCy,C1,\",CMD", "a quote is opened"),
        ("name,callsign,channels,a,b\nBo,B1,MED,\"\nCy,C1,CMD,\"", "a quote is opened"),
        ("name,callsign,channels,a,b\nAnn,A1,MED,\"\nBo,B1,LOG, \"", "a quote is opened"),
        ("name,callsign,a,b,channels,c\nBo,B1,\",\",MED,driver", "a quote is opened"),
        ("name,channels,callsign,notes\nAnn,MED-1,LOG-2,A1\nBo,LOG-2,B1", "check their order"),
        ("name,callsign,channels\nCy,CMD,C1\nAnn,A1,CMD\nBo,B1,CH1", "check their order"),
        ("name,callsign,channels\nCy,MED;LOG,C1\nAnn,A1,MED\nBo,B1,LOG", "check their order"),
        ("name,callsign,channels\nCy,MED;LOG\nAnn,A1,MED\nBo,B1,LOG", "seems to be missing"),
        ("name,callsign,channels\nCy,C1,#BEZUG!", "a spreadsheet's error"),
        ("name,callsign,channels\nCy,#NV,MED", "a spreadsheet's error"),
        ("name,callsign,channels\n,,??? ???\nAnn,A1,MED", "a letter that was lost"),
        ("name,callsign,channels\n???,,\nAnn,A1,MED", "a letter that was lost"),
        ("name,callsign,channels\n???? ????,,\nAnn,A1,MED", "a letter that was lost"),
        ("Title\nAnn,A1,\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
        ("Title\nAnn,A1,AIR-1\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
        ("Title\nAnn,Medic 1,AIR-1\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
        ("Title\nAnn,A1,MED and OPS\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
        ("Title\nCy,101,OPS\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
        ("callsign,name,channels\nC1;Cy;MED,OPS", "parted by another mark"),
        ("Title\nAnn,A1,MED\nname,callsign,channels\nZoe,Z1,MED", "above the header"),
    ] {
        let problem = parse(text).unwrap_err();
        assert!(problem.starts_with("row 2: ") && problem.contains(cause), "{text}: {problem}");
    }
}

#[test]
fn a_name_that_is_whole_is_taken_whatever_stands_beside_it() {
    for (titles, name, half) in [
        ("Full name,First name", "William Lee", "Bill"),
        ("Display name,Surname", "Doc", "Lee"),
        ("Name,Surname", "王小明", "王"),
        ("Name,Surname", "Ann Lee-Wu", "Lee Wu"),
        ("Name,Surname", "Cher", "N/A"),
    ] {
        let text = format!("{titles},callsign,channels,team\n{name},{half},A1,OPS(N);A-1-2,LOG");
        assert_eq!(parse(&text).unwrap()[0].name.as_str(), name);
    }
}

#[test]
fn every_bad_row_is_listed() {
    let rows: String =
        (2..40).map(|row| format!("Bo,B{row},{}\n", ["N/A", "A/B"][row % 2])).collect();
    let problem = parse(&format!("name,callsign,channels\n{rows}")).unwrap_err();
    let listed = problem.split(|c: char| !c.is_numeric()).filter_map(|it| it.parse().ok());
    let listed: std::collections::BTreeSet<usize> = listed.collect();
    assert!((2..40).all(|row| listed.contains(&row)) && problem.lines().count() == 2, "{problem}");
}

#[test]
fn spaces_part_channels_that_the_roster_names_elsewhere() {
    let people = parse("name,callsign,channels\nAnn,A1,med log\nBo,B1,MED;LOG").unwrap();
    assert_eq!(people[0].channels, people[1].channels);
    let people =
        parse("name,callsign,channels\nAnn,A1,MED-1 LOG SAR-2\nBo,B1,LOG;2\nCy,C1,MED-1;2");
    assert_eq!(Vec::from_iter(people.unwrap().iter().map(|it| it.channels.len())), [3, 2, 2]);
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
fn a_channel_of_one_that_only_adds_to_another_is_pointed_out() {
    let rows = "A,A1,MED-1;MED\nB,B1,MED-1-3\nC,C1,MED-1(lead)\nD,D1,MED-1:LOG-2\nE,E1,MED-10";
    let strays = strays(&parse(&format!("name,callsign,channels\n{rows}")).unwrap());
    let found = strays.iter().map(|it| [&it.callsign, &it.resembles]);
    assert_eq!(Vec::from_iter(found), [["C1", "MED-1"], ["B1", "MED-1"], ["D1", "MED-1"]]);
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

#[test]
fn a_swap_is_seen_though_it_is_on_two_rows() {
    let rows = "Cy,MED,C1\nCy,LOG,C1\nAnn,A1,MED\nBo,B1,LOG";
    let problem = parse(&format!("name,callsign,channels\n{rows}")).unwrap_err();
    assert_eq!(problem.matches("check their order").count(), 2, "{problem}");
}

#[test]
fn a_callsign_may_be_the_name_of_a_channel() {
    for rows in [
        "Ann,MED-1,MED-1\nBo,MED-2,MED-1\nCy,MED-3,MED-2",
        "Ann,A1,CMD\nBo,B1,CH1\nCy,CMD,CMD;CH1,B2",
        "Ann,A1,CMD\nBo,B1,OPS\nCy,CMD,OPS",
        "Ann,MED-1,MED;LOG\nBo,LOG,CMD-1\nCy,MED,CMD-1",
        "Ann,A1,CMD;CH1\nBo,B1,CMD;ch1\nCy,CMD,CH1",
        "Ann,101,CMD,1\nBo,102,OPS,2\nCy,CMD,OPS,3",
        "Ann,MED-1,CMD\nBo,MED-2,OPS-1\n,,,???\nCy,CMD,OPS-1",
    ] {
        assert_eq!(parse(&format!("name,callsign,channels,room\n{rows}")).unwrap().len(), 3);
    }
}

fn channels(rows: &str, plan: &[&str]) -> Result<Vec<String>, String> {
    let plan = declared(&Vec::from_iter(plan.iter().map(|it| it.to_string())))?;
    let people =
        super::parse(&format!("name,callsign,channels\n{rows}"), &plan, &BTreeSet::new())?.people;
    let listed = |it: &Person| Vec::from_iter(it.channels.iter().map(Channel::to_string)).join("|");
    Ok(people.iter().map(listed).collect())
}

#[test]
fn any_two_cells_of_a_row_that_change_places_are_refused() {
    let rows = [
        ["Ann Lee", "MED-1", "MED"],
        ["Bo", "L2", "LOG;MED"],
        ["Cy Ng", "MED-3", "SAR North"],
        ["Di Wu", "L4", "SAR North;LOG"],
    ];
    for (row, (one, other)) in (0..4).flat_map(|row| [(0, 1), (0, 2), (1, 2)].map(|it| (row, it))) {
        let mut rows = rows;
        rows[row].swap(one, other);
        let rows = rows.map(|cells| cells.join(",")).join("\n");
        for plan in [&[][..], &["MED", "LOG", "SAR North"]] {
            let problem = channels(&rows, plan).expect_err(&rows);
            assert!(problem.contains(&format!("row {}: ", row + 2)), "{rows}: {problem}");
        }
    }
}

#[test]
fn a_row_that_reads_two_ways_is_settled_by_the_declared_channels() {
    let rows = "Ann,Alpha,MED\nBo,OPS,OPS\nCy,Med,Charlie\nDi,LOG,MED\nEd,Echo,LOG";
    let problem = channels(rows, &[]).unwrap_err();
    assert!(problem.starts_with("row 4: ") && problem.lines().count() == 1, "{problem}");
    assert!(problem.contains("muster org channels"), "{problem}");
    assert_eq!(channels(rows, &["med, ops, log", "Charlie"]).unwrap()[2], "CHARLIE");
    let problem = channels(rows, &["med, ops, log"]).unwrap_err();
    assert!(problem.starts_with("row 4: \"Charlie\" is not a declared"), "{problem}");
}

#[test]
fn a_swap_is_seen_though_nobody_else_is_on_its_channel() {
    for rows in
        ["Ann,A1,MED\nBo,B1,MED\nCy,AIR-1,C1", "Ann,Alpha,MED\nBo,Bravo,MED\nCy,AIR,Charlie"]
    {
        let problem = channels(rows, &[]).unwrap_err();
        assert!(problem.starts_with("row 4: ") && problem.contains("their order"), "{problem}");
    }
}

#[test]
fn a_channel_has_spaces_where_the_roster_is_clear_about_it() {
    for (cells, read) in [
        (["Search and Rescue", "1st Aid"], ["SEARCH AND RESCUE", "1ST AID"]),
        (["Fire Tac 1", "Fire Ground"], ["FIRE TAC 1", "FIRE GROUND"]),
        (["SAR North;LOG", "SAR  South"], ["LOG|SAR NORTH", "SAR SOUTH"]),
        (["VTAC11;VTAC11 D", "vtac11 d"], ["VTAC11|VTAC11 D", "VTAC11 D"]),
        (["Air to Ground", "Zone 2 Tac 3"], ["AIR TO GROUND", "ZONE 2 TAC 3"]),
    ] {
        let rows = format!("Ann,A1,{}\nBo,B1,{}", cells[0], cells[1]);
        assert_eq!(channels(&rows, &[]).unwrap(), read);
    }
}

#[test]
fn spaces_that_read_two_ways_are_settled_by_the_declared_channels() {
    for [first, second] in [
        ["MED LOG", "MED OPS"],
        ["MED-1;LOG", "MED 1"],
        ["MED-1;LOG", "MED-1 lead"],
        ["MED 1;LOG 2", "MED 1 LOG 2"],
        ["LOG;OPS", "MED 1 2"],
        ["LOG;OPS", "MED 1 and 2"],
        ["LOG;OPS", "All Call"],
        ["LOG;OPS", "Air/Ground 1"],
        ["LOG;OPS", "Mt. Hood"],
    ] {
        let rows = format!("Ann,A1,{first}\nBo,B1,{second}");
        let problem = channels(&rows, &[]).expect_err(&rows);
        assert!(problem.contains("row 3: ") && problem.contains("org channels"), "{problem}");
        assert_eq!(channels(&rows, &[first, second]).unwrap()[1], second.to_uppercase());
    }
}

#[test]
fn a_plan_as_people_save_it_gives_the_same_channels() {
    let clean = declared(&["MED-1".into(), "SAR North".into()]);
    for saved in [
        "MED-1\nSAR North",
        "\r\nChannels\r\n\"med\u{2013}1\"\r\n\r\n SAR\u{a0}North \r\n",
        "MED-1;;\nSAR North;;\n;;",
        "Radio plan;;\nZone;Channel;Channel name;Use\n1;1;MED-1;Aid, transport\n1;2;SAR North;\n1;3;;",
        "Name\tNotes\nMED-1\tAid\nSAR North",
        "Ch #,Channel Name / Talkgroup\n1,MED-1\n2,SAR North",
        "Ch #,Channel/Talkgroup\n1,MED-1\n2,N/A\n3,TBD\n4,SAR North",
        "INCIDENT RADIO COMMUNICATIONS PLAN (ICS 205),,,,\n1. Incident Name:,Flood,Name,Ana,\n\
         4. Basic Radio Channel Use:,,,,\n\
         Zone Grp.,Ch #,Function,\"Channel Name/Trunked Radio\nSystem Talkgroup\",Assignment\n\
         1,1,Tactical,MED-1,\"Aid, transport\"\n1,2,,,\n5. Special Instructions:,,,,\n,,,Keep it short,\n\
         6. Prepared by (Communications Unit Leader),,,Name:,Ana\nICS 205,IAP Page 1,,Date/Time:,\n\
         Zone Grp.,Ch #,Function,Channel Name/Trunked Radio System Talkgroup,Assignment\n\
         1,3,Command,SAR North,",
    ] {
        assert_eq!(plan(saved), clean, "{saved:?}");
    }
    for (saved, cause) in [
        ("", "lists no channel"),
        ("MED-1,Aid\nLOG", "row 1: it has several cells"),
        ("Channel\nMED-1\nStra\u{fffd}e", "row 3: a letter"),
    ] {
        assert!(plan(saved).unwrap_err().contains(cause), "{saved:?}");
    }
}

fn two_on_each(one: &str, other: &str) -> Result<Vec<Person>, String> {
    let rows = format!("Ana Berg,M-1,{one}\nBen Cole,M-2,{one}\nCy Dunn,M-3,{other}");
    parse(&format!("name,callsign,channels\n{rows}\nDee Ek,M-4,{other}"))
}

#[test]
fn channels_that_read_alike_in_other_letters_are_refused() {
    for (one, other) in
        [("TAC-1", "\u{422}\u{410}\u{421}-1"), ("İTFAİYE", "itfaiye"), ("OPS", "\u{39f}PS")]
    {
        let problem = two_on_each(one, other).unwrap_err();
        assert!(problem.starts_with("rows ") && problem.contains("other letters"), "{problem}");
    }
    for (one, other) in [("ZONE-I", "ZONE-L"), ("ЗОНА-А", "ЗОНА-Б"), ("ÉQUIPE", "équipe")]
    {
        assert!(strays(&two_on_each(one, other).unwrap()).is_empty(), "{one}");
    }
}

#[test]
fn channels_that_differ_only_in_marks_are_pointed_out_however_many_are_on_them() {
    for (one, other) in
        [("MED-1", "MED1"), ("LOG", "#LOG"), ("MED-1", "MED-01"), ("ÉQUIPE", "equipe")]
    {
        let strays = strays(&two_on_each(one, other).unwrap());
        assert_eq!(Vec::from_iter(strays.iter().map(|it| it.people)), [2], "{other}");
    }
}

#[test]
fn a_channel_that_is_called_a_talkgroup_is_no_title() {
    for head in ["", "Channel\n", "Channel Name/Trunked Radio System Talkgroup\n"] {
        let listed = plan(&format!("{head}COMMAND\nCharlie Talkgroup\nChiefs Talkgroup\nMED-1"));
        assert_eq!(listed.map(|it| it.len()), Ok(4), "{head}");
    }
}

#[test]
fn whoever_is_marked_as_gone_is_left_out_and_a_doubtful_mark_is_refused() {
    let read = |title: &str, cell: &str| {
        let text = format!("name,callsign,channels,{title}\nAnn,A1,MED,{cell}");
        super::parse(&text, &BTreeSet::new(), &BTreeSet::new())
            .map(|it| [it.people.len(), it.left_out.len(), it.other_statuses.len()])
    };
    let (member, former, other) = ([1, 0, 0], [0, 1, 0], [1, 0, 1]);
    for (title, cells, counts) in [
        ("Status", &["", "ACTIVE", "Current member"][..], member),
        ("Member status", &["Resigned", "suspended until May", "Not active", "Ex-member"], former),
        ("Status", &["On leave", "Trainee"], other),
        ("Active?", &["Yes", "TRUE", "✓", "Active"], member),
        ("Active", &["No", "FALSE", "0", "Resigned"], former),
        ("Active", &[""], other),
        ("Suspended", &["", "no", "-"], member),
        ("Resigned", &["x", "✓", "2026-05-01"], former),
        ("First aid status", &["Expired"], member),
        ("Status", &["Active (no driving)", "Active - not on call", "Active No. 12"], member),
        ("Status", &["In-active", "InActive", "Formerly active", "No longer active"], former),
        ("Current Status (2026)", &["Never active", "Not currently active", "Active: no"], former),
        ("Suspended", &["Never", "0000-00-00"], member),
        ("Is Suspended", &["Not suspended", "Reinstated"], other),
        ("Active (Y/N)", &["N"], former),
        ("IsActive", &["FALSE"], former),
        ("MEMBERSTATUS", &["Resigned"], former),
        ("Date Resigned", &["2026-03-01"], former),
        ("Membership No", &["2041"], member),
    ] {
        for cell in cells {
            assert_eq!(read(title, cell), Ok(counts), "{title}: {cell}");
        }
    }
    for cell in ["Active (was suspended)", "not suspended"] {
        assert!(read("Status", cell).unwrap_err().starts_with("row 2: the status"), "{cell}");
    }
    assert!(read("Status", "Resigned,LOG").unwrap_err().contains("more cells"));
}

#[test]
fn a_status_or_a_title_that_cannot_be_read_is_never_taken_for_blank() {
    let cards = |title: &str, cell: &str| {
        parse(&format!("name,callsign,channels,{title}\nAnn,A1,MED,{cell}")).map(|it| it.len())
    };
    for (title, stays, gone) in [
        ("Suspended", "☐", "☒"),
        ("Suspended", "N/A", "√"),
        ("Suspended until", "", "2027-06-01"),
        ("Resigned/Suspended", "", "•"),
        ("Resignation Date", "", "1 May"),
        ("Not Active", "FALSE", "TRUE"),
        ("Not suspended", "Yes", "No"),
        ("Status (Active/Resigned)", "Active", "Resigned"),
        ("Status as of 1 Jan", "Active", "Suspended"),
        ("Status (optional)", "", "Resigned"),
        ("Active/Inactive", "Active", "Inactive"),
        ("Active? (TRUE/FALSE)", "TRUE", "FALSE"),
        ("Active", "✔\u{fe0f}", "✗"),
        ("Active", "☑", "☐"),
    ] {
        assert_eq!([cards(title, stays), cards(title, gone)], [Ok(1), Ok(0)], "{title}");
    }
    for (title, cell) in [
        ("Suspended", "?"),
        ("Suspended", "#N/A"),
        ("Active", "?"),
        ("Status", "#N/A"),
        ("Status", "\u{fffd}"),
        ("Status", "Resignd"),
        ("Status", "Gekündigt"),
        ("Status", "Not very active"),
        ("Status", "Retired nurse"),
        ("State", "Resigned"),
        ("Date left", "1 May"),
        ("Reason suspended", "Conduct"),
        ("Still active", "No"),
    ] {
        let problem = cards(title, cell).expect_err(cell);
        assert!(problem.starts_with("row 2: ") && problem.contains(title), "{problem}");
    }
    for row in ["Ann,A1,Resigned", "Total,2,"] {
        assert!(parse(&format!("name,callsign,channels\nBo,B1,MED\n{row}")).is_err(), "{row}");
    }
}

#[test]
fn a_mark_after_a_name_keeps_its_words_from_being_channels() {
    for plan in [&[][..], &["SAR", "COMMAND"]] {
        let read = channels("Ann,A1,SAR\nBo,B1,COMMAND\nCy,C1,SAR COMMAND;", plan);
        assert!(read.unwrap_err().starts_with("row 4: "));
    }
}

/// What it does, the rows that are left out, and those that are passed over.
fn placed(text: &str) -> Result<(String, Vec<usize>, Vec<usize>), String> {
    let exists = |it: &Channel| it.to_string() == "AIR/GROUND";
    let sheet = sheet(text, exists, |word| ["A1", "B1", "C1"].contains(&word))?;
    let each =
        sheet.placings.iter().flat_map(|it| it.on.iter().map(|on| format!("{}:{on}", it.who)));
    Ok((Vec::from_iter(each).join(","), sheet.left_out, sheet.passed_over))
}

#[test]
fn every_row_of_a_sheet_that_names_somebody_is_followed_or_named() {
    let form = "Ch #,Channel Name,Assignment,Remarks\n1,DIV A,\"A1, B1\",\n2,,C1,\n3,SPARE,,\n\
                5. Special Instructions:,,Keep it short,\n9,LOG,B1,\n\
                Assignment ,Channel Name\nC1,Air/Ground\nA1,DIV B";
    let done = "A1:DIV A,B1:DIV A,C1:AIR/GROUND,A1:DIV B";
    assert_eq!(placed(form), Ok((done.into(), vec![], vec![3, 6])));
    for (title, stays, gone) in [
        ("Date/Time Out", "", "1/10 14:00"),
        ("Sign-Out Time", "N/A", "14:00"),
        ("Checkout", "No", "✓"),
        ("Signed out", "FALSE", "TRUE"),
        ("Status", "Checked in", "Checked out"),
        ("Status", "On duty", "Demobilized"),
    ] {
        let read = placed(&format!("Callsign,Channel,{title}\nA1,MED,{stays}\nB1,MED,{gone}"));
        assert_eq!(read, Ok(("A1:MED".into(), vec![3], vec![])), "{title}");
    }
}

#[test]
fn a_sheet_is_refused_for_the_slips_that_a_roster_is() {
    for (text, cause) in [
        ("Channel Name,Assignment\nDIV-A,A1, B1", "has no title"),
        ("Channel Name,Assignment,Remarks\nDIV-A,A1, B1", "one more of the people"),
        ("Callsign,Channel,Notes\nA1,MED-1, MED-2", "a remark or a channel"),
        ("Callsign,Channel,Channel 2\nA1,DIV-B,DIV-C", "may hold channels"),
        ("Callsign,Channel\nA1,\"MED-1, 2\"", "short for another"),
        ("Callsign,Channel\nA1,#REF!", "a spreadsheet's error"),
        ("Callsign,Channel\nA1,#N/A", "a spreadsheet's error"),
        ("Callsign,Channel\nA1,???", "was lost"),
        ("Callsign,Channel\nA1,MED-1 to MED-3", "one channel or several"),
        ("Callsign,Channel\nA1,MED-1 MED-2", "one channel or several"),
        ("Callsign,Channel,Time out\nA1,MED,?", "a mark that was lost"),
    ] {
        let problem = placed(text).expect_err(text);
        assert!(problem.starts_with("row 2: ") && problem.contains(cause), "{text}: {problem}");
    }
}
