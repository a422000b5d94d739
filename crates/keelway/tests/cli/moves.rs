use crate::shell::{Shell, text};

#[test]
fn one_operator_gets_a_majority_only_with_the_consent_of_enough_owners() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 6 --operators 3 --members 3");
    shell.ok(
        "for key in ann bob stranger; do keelway key new $key; done; keelway ns create lot --own-committee",
    );
    shell.ok("keelway write lot bid && keelway ns rotate lot ann,bob --threshold 2");
    let members = || shell.json(0, "keelway ns show lot --key ann")["members"].clone();
    let nodes = shell.nodes();
    let (own, others): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node["operator"] == nodes[0]["operator"]);
    let mut names = [own[0], own[1], others[0]].map(|node| text(&node["name"]));
    let to = format!("lot --to {}", names.join(","));
    let consent = |key: &str| format!("--consent $(keelway ns consent {to} --key {key})");

    for consents in [String::new(), consent("ann"), format!("{} {}", consent("ann"), consent("ann"))] {
        shell.fails(1, &format!("keelway ns move {to} --key stranger {consents}"), "keelway ns consent");
    }
    shell.fails(2, &format!("keelway ns move {to} --consent abc"), "192 hexadecimal digits");
    let seated = members();
    assert_eq!(own.iter().filter(|node| seated.as_array().unwrap().contains(&node["name"])).count(), 1);

    shell.ok(&format!("keelway ns move {to} --key bob {}", consent("ann")));
    let mut after: Vec<String> = members().as_array().unwrap().iter().map(text).collect();
    after.sort();
    names.sort();
    assert_eq!((after, shell.data("keelway read lot --key ann")), (names.to_vec(), vec!["bid".to_owned()]));
}
