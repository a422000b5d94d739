//! The hosts that a `postgres://` URL names.
//!
//! The library tries them in turn only after a refusal, so a host that is silent would keep it from the next.

use rand::seq::SliceRandom;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, LoadBalanceHosts};

/// The URL's settings for each of its hosts alone, in the order to try them.
pub fn each(all: Config) -> Vec<Config> {
    let (names, addresses, ports) = (all.get_hosts().len(), all.get_hostaddrs().len(), all.get_ports().len());
    let count = names.max(addresses);
    // The library explains lists that do not fit each other.
    if count < 2
        || [names, addresses].iter().any(|some| ![0, count].contains(some))
        || (ports > 1 && ports != count)
    {
        return vec![all];
    }
    let mut each = Vec::from_iter((0..count).map(|at| only(&all, at)));
    if all.get_load_balance_hosts() == LoadBalanceHosts::Random {
        each.shuffle(&mut rand::rng());
    }
    each
}

fn only(all: &Config, at: usize) -> Config {
    let mut one = Config::new();
    match all.get_hosts().get(at) {
        Some(Host::Tcp(name)) => _ = one.host(name),
        Some(Host::Unix(path)) => _ = one.host_path(path),
        None => {}
    }
    all.get_hostaddrs().get(at).map(|address| one.hostaddr(*address));
    all.get_ports().get(at).or(all.get_ports().first()).map(|port| one.port(*port));
    all.get_user().map(|user| one.user(user));
    all.get_password().map(|password| one.password(password));
    all.get_dbname().map(|name| one.dbname(name));
    all.get_options().map(|options| one.options(options));
    all.get_application_name().map(|name| one.application_name(name));
    all.get_connect_timeout().map(|timeout| one.connect_timeout(*timeout));
    all.get_tcp_user_timeout().map(|timeout| one.tcp_user_timeout(*timeout));
    all.get_keepalives_interval().map(|interval| one.keepalives_interval(interval));
    all.get_keepalives_retries().map(|retries| one.keepalives_retries(retries));
    one.ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .keepalives(all.get_keepalives())
        .keepalives_idle(all.get_keepalives_idle())
        .target_session_attrs(all.get_target_session_attrs())
        .channel_binding(all.get_channel_binding());
    one
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_keeps_every_other_setting() {
        let rest = "db?sslmode=require&application_name=a&options=-x&connect_timeout=3&tcp_user_timeout=4&keepalives=0\
            &keepalives_idle=5&keepalives_interval=6&keepalives_retries=7&target_session_attrs=read-write\
            &channel_binding=require&sslnegotiation=direct";
        let config =
            |hosts: &str| format!("postgres://clerk:secret@{hosts}/{rest}").parse::<Config>().unwrap();
        assert_eq!(each(config("one:1,two:2")), [config("one:1"), config("two:2")]);
    }
}
