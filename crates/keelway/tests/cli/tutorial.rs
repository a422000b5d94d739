//! Runs the tutorial's commands and compares what they print. In the page, `…` stands for any text.

use crate::shell::Shell;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

fn fits(pattern: &str, text: &str) -> bool {
    match pattern.split_once('…') {
        None => pattern == text,
        Some((start, rest)) => text.strip_prefix(start).is_some_and(|text| {
            (0..=text.len()).filter_map(|skipped| text.get(skipped..)).any(|text| fits(rest, text))
        }),
    }
}

#[test]
fn the_tutorial_prints_what_it_says() {
    let shell = Shell::offline();
    let blocks = TUTORIAL.split("```console").skip(1).map(|rest| rest.split_once("\n```").unwrap().0);
    let steps: Vec<&str> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
    assert!(steps.len() > 20, "the tutorial's commands were not found");
    for step in steps {
        let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
        let printed = shell.run(&format!("exec 2>&1; {command}")).stdout;
        assert!(
            fits(expected.trim_end(), printed.trim_end()),
            "$ {command}\n{printed}\nbut the page has\n{expected}"
        );
    }
}
