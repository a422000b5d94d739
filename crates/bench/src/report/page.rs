//! A report as one HTML file with no scripts and no links: its text, then a plot for each stream.

use super::Report;
use crate::usage::Usage;
use crate::waits::OneSecond;

pub const PAGE_START: &str = "<!doctype html>\n<html lang=en>";
const WIDTH: f64 = 640.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 56.0;
const BOTTOM: f64 = 24.0;
const TOP: f64 = 10.0;
const COLOURS: [&str; 3] = ["#0072b2", "#e69f00", "#cc79a7"];
const STYLE: &str = ":root{color-scheme:light dark}body{font:15px system-ui,sans-serif;margin:2em}\
    pre{overflow-x:auto}main{display:grid;grid-template-columns:repeat(auto-fill,minmax(min(100%,480px),1fr));gap:1.5em}\
    figure{margin:0}text{font-size:12px;fill:currentColor}line{stroke:#8884}\
    .event{stroke:#d55e00;stroke-dasharray:4 3}polyline{fill:none;stroke-width:1.8}";

type Series = (&'static str, Vec<f64>);

impl Report {
    pub fn page(&self) -> String {
        let mut plots = String::new();
        let of = |seconds: &[OneSecond], value: fn(&OneSecond) -> f64| {
            seconds.iter().map(value).collect::<Vec<_>>()
        };
        let waits = |seconds: &[OneSecond]| {
            [
                ("p50", of(seconds, |s| s.p50)),
                ("p99", of(seconds, |s| s.p99)),
                ("max", of(seconds, |s| s.max)),
            ]
        };
        for group in self.readers.iter().filter(|group| group.read_ms.count > 0) {
            plots += &self.plot(
                &format!("Wait until {} had the entry, ms", group.name),
                &waits(&group.by_second),
                true,
            );
        }
        for stream in self.streams.iter().filter(|stream| stream.ack_ms.count > stream.ack_ms.endless) {
            let seconds = &stream.by_second;
            plots += &self.plot(&format!("Wait of {} for an answer, ms", stream.name), &waits(seconds), true);
            let counts = [
                ("sent", of(seconds, |s| s.count as f64)),
                ("waited for ever", of(seconds, |s| s.endless as f64)),
            ];
            plots += &self.plot(&format!("Writes of {} each second", stream.name), &counts, false);
        }
        let used = |value: fn(&Usage) -> f64| self.usage_by_second.iter().map(value).collect::<Vec<_>>();
        let cores = [
            ("all nodes", used(|u| u.nodes_cores)),
            ("busiest node", used(|u| u.busiest_node_cores)),
            ("generator", used(|u| u.generator_cores)),
        ];
        plots += &self.plot("Cores", &cores, false);
        let memory = [("mean", used(|u| u.mean_node_mib)), ("largest", used(|u| u.largest_node_mib))];
        plots += &self.plot("A node's memory, MiB", &memory, false);
        let traffic = [("disk", used(|u| u.disk_mib_per_s)), ("loopback", used(|u| u.loopback_mib_per_s))];
        plots += &self.plot("MiB each second", &traffic, false);
        format!(
            "{PAGE_START}<meta charset=utf-8><meta name=viewport content='width=device-width'>\
             <title>Keelway benchmark</title><style>{STYLE}</style>\n<pre>{}</pre>\n\
             <p>Each point is one second of intended send time. Dashed lines are faults, and \u{221e} is a wait that never ended.\n\
             <main>\n{plots}</main>\n",
            escape(&self.to_string())
        )
    }

    fn plot(&self, title: &str, series: &[Series], logarithmic: bool) -> String {
        let values =
            || series.iter().flat_map(|series| series.1.iter().copied()).filter(|value| value.is_finite());
        let ticks = ticks(values().fold(f64::MAX, f64::min), values().fold(0.0, f64::max), logarithmic);
        let scale = |value: f64| if logarithmic { value.max(ticks[0]).log10() } else { value };
        let (low, high) = (scale(ticks[0]), scale(ticks[ticks.len() - 1]));
        let y = |value: f64| TOP + (HEIGHT - TOP - BOTTOM) * (high - scale(value).min(high)) / (high - low);
        let x = |second: f64| LEFT + (WIDTH - LEFT - 16.0) * second / self.seconds.ceil();

        let mut svg = String::new();
        for &tick in &ticks {
            let (y, label) = (y(tick), (tick * 1e6).round() / 1e6);
            svg += &format!("<line x1='{LEFT}' x2='{WIDTH}' y1='{y:.1}' y2='{y:.1}'/>");
            svg += &format!("<text x='{}' y='{:.1}' text-anchor='end'>{label}</text>", LEFT - 6.0, y + 4.0);
        }
        for second in (0..=self.seconds.ceil() as usize).step_by(step(self.seconds).max(1.0) as usize) {
            svg += &format!(
                "<text x='{:.1}' y='{}' text-anchor='middle'>{second} s</text>",
                x(second as f64),
                HEIGHT - 6.0
            );
        }
        for event in self.events.iter().filter(|event| event.at < self.seconds) {
            let (x, bottom, what) = (x(event.at), HEIGHT - BOTTOM, escape(&event.what));
            svg += &format!(
                "<line class='event' x1='{x:.1}' x2='{x:.1}' y1='0' y2='{bottom}'><title>{what}</title></line>"
            );
        }
        let mut legend = String::new();
        for ((name, values), colour) in series.iter().zip(COLOURS) {
            let mut points = String::new();
            for (second, &value) in values.iter().enumerate().filter(|(_, value)| !value.is_nan()) {
                let (x, y) = (x(second as f64 + 0.5), y(value));
                points += &format!("{x:.1},{y:.1} ");
                svg += &match value.is_finite() {
                    true => format!(
                        "<circle cx='{x:.1}' cy='{y:.1}' r='2' fill='{colour}'><title>{name} {value:.2}</title></circle>"
                    ),
                    false => format!("<text x='{x:.1}' y='{TOP}' text-anchor='middle'>\u{221e}</text>"),
                };
            }
            svg += &format!("<polyline points='{points}' stroke='{colour}'/>");
            legend += &format!(" <span style='color:{colour}'>\u{25cf}\u{a0}{name}</span>");
        }
        let title = escape(title);
        format!(
            "<figure><figcaption><b>{title}</b>{legend}</figcaption><svg viewBox='0 0 {WIDTH} {HEIGHT}'>{svg}</svg></figure>\n"
        )
    }
}

/// At least two round numbers that span the values.
fn ticks(least: f64, most: f64, logarithmic: bool) -> Vec<f64> {
    if logarithmic {
        let low = least.clamp(0.001, most.max(0.001)).log10().floor() as i32;
        (low..=(most.log10().ceil() as i32).max(low + 1)).map(|power| 10f64.powi(power)).collect()
    } else {
        let step = step(most.max(0.1));
        (0..=((most / step).ceil() as u32).max(1)).map(|nth| f64::from(nth) * step).collect()
    }
}

/// 1, 2 or 5 times a power of ten, which cuts `span` into at most six.
fn step(span: f64) -> f64 {
    let power = 10f64.powf((span / 6.0).log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|digit| digit * power)
        .find(|step| span / step <= 6.0)
        .unwrap_or(10.0 * power)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
