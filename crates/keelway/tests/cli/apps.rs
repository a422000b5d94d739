//! An app's catalog, long lists of keys, and the signing proxy.

use crate::shell::{Shell, text};
use keelway_format::{SecretKey, limits};
use serde_json::{Value, json};

#[test]
fn a_catalog_lists_an_apps_namespaces_and_changes_resume() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new clerk; keelway key new other");
    shell.ok("keelway ns create lot-0 --app house; keelway ns create lot-0 --app house");
    let following = shell.start("keelway app list house --follow --json");
    assert_eq!(following.next().unwrap()["name"], "lot-0");
    shell.ok("keelway write house 'not a listing'; seq -f lot-%g 20 | keelway ns create - --app house");
    let listed = shell.json_lines(0, "keelway app list house");
    assert_eq!(listed.len(), 21);
    listed[1..].iter().for_each(|listing| assert_eq!(following.next().as_ref(), Some(listing)));

    // One lot is out of reach for a while, and one is gone.
    shell.ok("keelway ns rotate lot-7 other; keelway ns delete lot-9");
    let grant = "keelway app grant house clerk --role writer,reader";
    let first = shell.json_lines(5, grant);
    let is_saved = |result: &&Value| result["outcome"] == "saved";
    assert_eq!((first.len(), first.iter().filter(is_saved).count()), (20, 19));
    shell.ok("keelway ns rotate lot-7 dev --key other");
    let second = shell.json_lines(0, grant);
    assert!(first.iter().filter(is_saved).all(|result| second.contains(result)), "nothing is granted twice");
    shell.ok("keelway write lot-7 a --key clerk; keelway read lot-20 --key clerk");
    shell.exits(5, "keelway write house a --key clerk");

    assert_eq!(shell.json_lines(0, "keelway app revoke house clerk").len(), 21);
    shell.ok("for ns in house lot-0 lot-7 lot-20; do keelway write $ns a --key clerk || [ $? = 3 ]; done");
}

#[test]
fn a_long_list_of_keys_is_split_and_safe_to_retry() {
    let shell = Shell::with_network(3);
    let key = |n: usize| SecretKey::from_seed(std::array::from_fn(|at| n.to_le_bytes()[at % 8])).public();
    let list: String = (0..=limits::KEYS_PER_CHANGE).map(|n| format!("{}\n", key(n))).collect();
    std::fs::write(shell.path("keys"), list).unwrap();
    shell.ok("keelway ns create room");
    let granted = shell.json(0, "keelway grant room --keys-from keys");
    assert_eq!(granted["seq"], 3);
    assert_eq!(
        shell.json(0, &format!("keelway grant room --keys-from - --id {} <keys", granted["id"])),
        granted
    );
    assert_eq!(shell.ok(&format!("keelway may-write room {}", key(limits::KEYS_PER_CHANGE))), "yes");
    assert_eq!(shell.json_lines(0, "keelway ns policy room --keys").len(), limits::KEYS_PER_CHANGE + 2);
}

#[test]
fn no_call_of_the_proxy_takes_effect_twice_under_one_idempotency_key() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot");
    let proxy = shell.start("keelway proxy --admin --json");
    let started = proxy.next().unwrap();
    let (url, token) = (text(&started["url"]), text(&started["token"]));
    let status = |call: &str| {
        shell.ok(&format!(
            "curl -sS --noproxy '*' -o /dev/null -w '%{{http_code}}' -H 'Authorization: Bearer {token}' -H 'Idempotency-Key: k' {url}/v1/ns/lot{call}"
        ))
    };
    for _ in 0..2 {
        assert_eq!(status(r#" -X PATCH -d '{"max_bytes": 2000}'"#), "200");
        assert_eq!(status(r#"/batch -d '{"writes": [{"data": "a", "id": "a"}]}'"#), "200");
    }
    assert_eq!(status(r#"/batch -d '{"writes": [{"data": "b"}]}'"#), "400");
    assert_eq!([status("/close -X POST"), status("/close?id=j -X POST")], ["409", "400"]);
    assert_eq!(shell.json(0, "keelway ns policy lot")["last_seq"], 3);
}

#[test]
fn the_proxy_signs_only_for_the_bearer_of_its_token() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create room");
    let proxy = shell.start("keelway proxy --json");
    let started = proxy.next().unwrap();
    let (url, token) = (text(&started["url"]), text(&started["token"]));
    assert!(url.starts_with("http://127.0.0.1:"));
    let curl = |token: &str, arguments: &str| {
        let script = format!(
            "curl -sS --noproxy '*' -w '\\n%{{http_code}}' -H 'Authorization: {token}' {url}/v1/ns/{arguments}"
        );
        let output = shell.ok(&script);
        let (body, status) = output.rsplit_once('\n').unwrap();
        (status.parse::<u16>().unwrap(), serde_json::from_str::<Value>(body).expect(body))
    };
    for wrong in ["", "Bearer", &format!("Bearer {}", &token[1..]), &token] {
        assert_eq!(curl(wrong, "room/entries -d forged").0, 401);
        assert_eq!(curl(wrong, "room/entries").0, 401);
    }
    let bearer = &format!("Bearer {token}");
    let saved = (200, json!({"outcome": "saved", "seq": 2, "reason": null, "id": "k"}));
    assert_eq!(curl(bearer, "room/entries -d 'a=b c' -H 'Idempotency-Key: k'"), saved);
    assert_eq!(curl(bearer, "room/entries?id=k -d 'a=b c'"), saved);
    assert_eq!(curl(bearer, "room/entries?id=k -d 'a=b c' -H 'Idempotency-Key: k'"), saved);
    for twice in ["?id=k", " -H 'Idempotency-Key: k'"] {
        assert_eq!(curl(bearer, &format!("room/entries{twice} -d 'a=b c' -H 'Idempotency-Key: j'")).0, 400);
    }
    assert_eq!(curl(bearer, "room/entries?id=k -d other").0, 409);
    assert_eq!(curl(bearer, "room/entries?id=M%FCller -d latin-1").0, 400);
    assert_eq!(curl(bearer, "room/entries?from=2"), (200, shell.json(0, "keelway read room --from 2")));
    assert_eq!(shell.data("keelway read room"), ["a=b c"]);

    shell.ok("head -c 1048577 /dev/zero >large; keelway ns trim room --below 3");
    let (status, refused) = curl(bearer, "room/entries --data-binary @large");
    assert_eq!(
        (status, &refused["outcome"], &refused["reason"]),
        (413, &json!("refused"), &json!("too_large"))
    );
    for request in ["room/entries?to=end", "room/entries?expect_seq=next -d a"] {
        assert_eq!(curl(bearer, request).0, 400);
    }
    assert_eq!(curl(bearer, "room/entries"), (200, shell.json(0, "keelway read room")));
    let (status, saved) = curl(bearer, "room/entries?id=M%C3%BCller -d utf-8");
    assert_eq!((status, &saved["id"]), (200, &json!("Müller")));
}
