//! Runs the commands of the tutorial and the README, and compares what they print. In a page, `…` stands for any text.

use crate::shell::Shell;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const README: &str = include_str!("../../../../README.md");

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
    follow(TUTORIAL, 21);
}

#[test]
fn the_readme_prints_what_it_says() {
    follow(README, 5);
}

fn follow(page: &str, least_steps: usize) {
    let shell = Shell::offline();
    let blocks = page.split("```console").skip(1).map(|rest| rest.split_once("\n```").unwrap().0);
    let steps: Vec<&str> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
    assert!(steps.len() >= least_steps, "the page's commands were not found");
    for step in steps {
        let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
        let printed = shell.run(&format!("exec 2>&1; {command}")).stdout;
        assert!(
            fits(expected.trim_end(), printed.trim_end()),
            "$ {command}\n{printed}\nbut the page has\n{expected}"
        );
    }
}
